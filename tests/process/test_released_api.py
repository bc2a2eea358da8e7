"""Programs that were compiled against the vuora.h of an earlier release run with today's library."""

import contextlib
import os
import re
import subprocess
from ctypes import c_bool

import pytest

from lab import PROJECT_ROOT, run_program, wait_until
from live_session import load_library
from observed_session import ObservedSession, Observer

FIXTURE_DIRECTORY = PROJECT_ROOT / "tests/fixtures"


def print_binary_interface(released_header, include_directory, directory):
    """Returns the layouts and constants that `released_header` names, as `include_directory` defines them."""
    text = re.sub(r"/\*.*?\*/", "", released_header, flags=re.DOTALL)
    expressions = re.findall(r"\b(VUORA_\w+)(?: =)? \d", text)
    for name, body in re.findall(r"typedef struct (\w+) \{(.*?)\}", text, re.DOTALL):
        members = [re.search(r"(?<=\(\*)\w+|\w+$", declaration)[0] for declaration in body.split(";")[:-1]]
        expressions += [f"sizeof({name})", *(f"offsetof({name}, {member})" for member in members)]
    statements = "".join(f'printf("{expression} %ld\\n", (long){expression});' for expression in expressions)
    # A prototype that conflicts with the included one does not compile.
    prototypes = "".join(re.findall(r"^VUORA_API [^;]*;", text, re.MULTILINE))
    source = f"#include <stdio.h>\n#include <vuora/vuora.h>\n{prototypes} int main(void) {{ {statements} }}"
    run_program("cc", "-I", include_directory, "-x", "c", "-", "-o", directory / "interface", input=source)
    return run_program(directory / "interface").stdout


@pytest.mark.parametrize("release", sorted(path.name for path in FIXTURE_DIRECTORY.glob("api-*")))
def test_structs_constants_and_prototypes_are_unchanged(release, tmp_path):
    header = (FIXTURE_DIRECTORY / release / "vuora/vuora.h").read_text()
    expected = print_binary_interface(header, FIXTURE_DIRECTORY / release, tmp_path)
    assert "offsetof(vuora_desktop_config, handle_input) " in expected and "VUORA_ERROR_CLOSED 3" in expected
    assert print_binary_interface(header, PROJECT_ROOT / "include", tmp_path) == expected


@pytest.fixture
def start_released_example(start_process, tmp_path):
    library_directory = PROJECT_ROOT / "build"  # As in live_session, a sanitizer's library would need its runtime.
    flags = ["-I", FIXTURE_DIRECTORY / "api-0.3.0", "-L", library_directory, f"-Wl,-rpath,{library_directory}"]
    run_program("cc", PROJECT_ROOT / "examples/stream.c", *flags, "-lvuora", "-o", tmp_path / "stream")

    def start_example(role, token, gateway):
        """Returns a function that waits until the program has printed another line with the given text."""
        path = tmp_path / f"{token['role']}.txt"
        with path.open("w") as output:
            command = tmp_path / "stream", role, gateway.settings[f"{role}_bind"]
            environment = os.environ | {"VUORA_TOKEN": token["token"]}
            start_process(*command, stdin=subprocess.PIPE, stdout=output, env=environment)

        def wait_for_output(text, is_new=True):
            previous_count = path.read_text().count(text) if is_new else 0
            wait_until(lambda: path.read_text().count(text) > previous_count)
            return path.read_text()

        return wait_for_output

    return start_example


def test_released_desktop_refuses_an_observer_and_keeps_streaming(fleet, start_released_example):
    (gateway,) = fleet.start_gateways(1)
    tokens = gateway.call_api("POST", "/v1/tokens", session_id=1)
    wait_for_desktop, wait_for_client = (start_released_example(token["role"], token, gateway) for token in tokens)
    wait_for_desktop("input hello", is_new=False)
    with contextlib.closing(Observer([gateway])) as observer:
        assert wait_until(lambda: observer.refusal_cause) == "observers_disabled"
        assert not re.search("corrupt|closed", wait_for_client("shown"))


def test_released_client_runs_beside_a_trainer_and_as_an_observer(fleet, start_released_example):
    (gateway,) = fleet.start_gateways(1)
    with contextlib.closing(ObservedSession([gateway])) as session:
        session.wait_for_frames()
        trainer = session.add_observer("--permissions", "watch,input")
        assert load_library().vuora_request_input(trainer.handle, c_bool(True)) == 0
        wait_until(lambda: trainer.send_input(b"trainer") == 0)

        # The example calls every frame of this desktop corrupt, and answers each keyframe with input.
        wait_for_user = start_released_example("client", {"role": "client", "token": session.client.token}, gateway)
        (token,) = gateway.call_api("POST", "/v1/tokens", session_id=1, role="observer")
        wait_for_observer = start_released_example("client", token, gateway)
        for wait_for_output in (wait_for_user, wait_for_observer):
            wait_for_output("keyframe", is_new=False)
            assert "closed" not in wait_for_output("delta")
        wait_until(lambda: b"trainer" in session.inputs)
