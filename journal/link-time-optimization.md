# Link-time optimization

Each directory is a library of its own, so a frame crosses many calls that the compiler cannot inline. With `-flto`, the gateway
ran [15% fewer instructions and took 1 to 6% less time](frame-cost.md). Each link then costs about a CPU minute, which no cache saves.

| Option | Assessment |
| --- | --- |
| `CMAKE_INTERPROCEDURAL_OPTIMIZATION` everywhere | Over 30 test programs would each pay for such a link. |
| A second build for the packages | It compiles everything twice, and the process tests would not run what users get. |
| **Objects with both forms, and `-flto` only in the links of `vuora` and `libvuora`** | Chosen. Every other target links the machine code, with `-fno-lto`. |

`scripts/setup` sets `VUORA_LTO` in a new build directory, and the packages come from that directory. The sanitizer and cross builds do not use it.

`vuora-lab` has that link too, because every benchmark runs the gateway inside it. Until then, the published figures were those of a
gateway without the optimization. So its [gain](frame-cost.md#fewer-datagrams-and-less-memory) is the rig's, and no gain of the packaged program.
