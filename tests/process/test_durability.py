"""What a command reports as saved is on the disk by then, as the system calls show."""

import re
import resource
import signal

from lab import VUORA_BINARY, run_program, run_vuora


def list_synced_paths(trace_file, *arguments):
    """Runs vuora, and returns the paths that it synced before its first output."""
    options = ("-y", "-e", "fsync,fdatasync,write", "-o", trace_file)
    run_program("strace", *options, VUORA_BINARY, *arguments)
    calls_before_output, _ = re.split(r"^write\([12]<", trace_file.read_text(), maxsplit=1, flags=re.MULTILINE)
    return re.findall(r"sync\(\d+<(.*)>\) += 0", calls_before_output)


def test_appended_key_is_synced(tmp_path):
    key_file = tmp_path / "cluster.key"
    run_vuora("key", "generate", key_file)
    assert list_synced_paths(tmp_path / "trace", "key", "generate", key_file) == [str(key_file)]


def test_new_token_directories_are_synced(tmp_path):
    key_file, directory = tmp_path / "cluster.key", tmp_path / "tokens" / "1"
    run_vuora("key", "generate", key_file)
    arguments = ("token", "--key-file", key_file, "--session", "1", "--output-directory", directory)
    synced_paths = list_synced_paths(tmp_path / "trace", *arguments)
    assert {str(tmp_path), str(directory.parent), str(directory)} <= set(synced_paths)


def test_partly_written_key_leaves_the_key_file_unchanged(tmp_path):
    key_file = tmp_path / "cluster.key"
    run_vuora("key", "generate", key_file)
    content = key_file.read_bytes()

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(content) + 10, len(content) + 10))

    result = run_vuora("key", "generate", key_file, preexec_fn=limit_file_size, check=False)
    assert result.returncode != 0 and "File too large" in result.stderr
    assert key_file.read_bytes() == content
