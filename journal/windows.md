# The Windows port

The core needed one change: intel-ipsec-mb is used only on Linux. The rest is `src/platform/io/os_windows.cc`.

- **Readiness, not completion ports.** The endpoints wait until a socket is readable and then read it themselves, which
  keeps the order of UDP and tunnelled datagrams under their control. Asio's select backend does the same on Windows. A
  session has a handful of sockets, so select's cost does not matter. Completion ports would have needed a second read path.
- **Descriptors stay `int`.** A Windows handle has 32 significant bits, and OpenSSL's socket interface assumes the same.
- **The state file.** On POSIX, a new instance replaces the file that the old one has mapped. Windows refuses that, but
  allows a rename. So the new instance renames the file and puts a copy in its place, and the old one removes its own.
- **`thread_local` with a destructor** is avoided in the library, because of reports that mingw-w64 runs the destructor
  after it has freed the storage. That was not reproduced.
- **OpenSSL** comes from conda-forge, as two DLLs. A static build from Debian's source would give a single DLL, at several
  minutes for each clean CI run.

One run in six of the proxy test hung: neither program printed a line or reached a gateway for 30 s. Debian starts Wine's
server with `-p0`, so it was shutting down after `wineboot` just as both programs started. The fixture now keeps the server
running. The delay before the first connection fell from 2.4 s to 0.6 s, and four runs passed. The hang itself was not
reproduced, so that cause is likely but not proven.
