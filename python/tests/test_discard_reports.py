"""No program continues or exits as after a success once its write is discarded."""

from pathlib import Path

import bkv
import pytest
from conftest import expect_failure, run_program

PRELUDE = "import atexit, bkv, fsspec, gzip, multiprocessing, os, sys, threading, time\nfiles = fsspec.filesystem('bkv')\n"
GENERATOR = "def write_value():\n with files.open(':a', 'w') as file: yield file.write('x')\ngenerator = write_value(); next(generator)\n"

DISCARDING_PROGRAMS = {
    "unclosed": "files.open(':a', 'wb').write(b'x')",
    "unclosed text": "files.open(':a', 'w').write('x')",
    "open at exit": "file = files.open(':a', 'w'); file.write('x')",
    "immediate exit": "file = files.open(':a', 'w'); file.write('x'); os._exit(0)",
    "open at the exit of a fork": "if os.fork() == 0: file = files.open(':a', 'w'); file.write('x'); os._exit(0)\n"
    "sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))",
    "daemon thread": "threading.Thread(target=lambda file: time.sleep(600), args=[files.open(':a', 'wb')], daemon=True).start()",
    "compressor": "with gzip.open(files.open(':a', 'wb'), 'wt') as stream: stream.write('x')",
    "except": "file = files.open(':a', 'wb')\ntry: raise EOFError\nexcept EOFError: file.close()",
    "end of loop": "file = files.open(':a', 'w')\ntry: next(iter([]))\nexcept StopIteration: file.close()",
    "exit in block": "with files.open(':a', 'wb'): sys.exit(0)",
    "exit in wrapper": "with fsspec.open('bkv://:a', 'w'): sys.exit()",
    "exit with several files": "with fsspec.open_files(['bkv://:a', 'bkv://:b'], 'w'): sys.exit()",
    "except with several files": "group = fsspec.open_files(['bkv://:a', 'bkv://:b'], 'w'); group.__enter__()\n"
    "try: raise EOFError\nexcept EOFError: group.__exit__(None, None, None)",
    "exit in thread": "def write_value():\n with files.open(':a', 'w'): sys.exit()\nthreading.Thread(target=write_value).start()",
    "closed generator": GENERATOR + "generator.close()",
    "collected generator": GENERATOR + "del generator",
    "exit callback": "atexit.register(lambda: files.open(':a', 'wb').write(b'x'))",
    "failed finalizer": "files.open(':' + 'k' * 100_000 + '/load.sql', 'wb').write(b'x')",
    "commit": "files.open(':a', 'w').write('x')\nwith bkv.Repository().transaction('Add b') as transaction: transaction.put('b', 'x')",
}

SUCCESSFUL_PROGRAMS = {
    "retry": "files.open(':a', 'wb').write(b'part')\ntry: files.exists(':a')\nexcept bkv.DiscardedWriteError: files.pipe(':a', b'x')",
    "handled failure": "try:\n with fsspec.open('bkv://:a', 'w'): raise EOFError\nexcept EOFError: files.pipe(':a', b'x')",
    "handled failure of several files": "try:\n with fsspec.open_files(['bkv://:a', 'bkv://:b'], 'w'): raise EOFError\n"
    "except EOFError: files.pipe(':a', b'x')",
    "exit callback": "file = files.open(':a', 'wb'); file.write(b'x')",
    "immediate exit": "files.pipe(':a', b'x'); files.open(':b', 'w').close(); os._exit(0)",
    "immediate exit of a fork": "file = files.open(':a', 'wb'); file.write(b'x')\nif os.fork() == 0: os._exit(0)\nassert os.wait()[1] == 0",
    "unknown encoding": "try: files.open(':a', 'w', encoding='unknown')\nexcept LookupError: files.pipe(':a', b'x')",
    "fork": "file = files.open(':a', 'wb'); file.write(b'x')\nif os.fork() == 0: sys.exit(0)\nassert os.wait()[1] == 0",
}


@pytest.mark.parametrize("code", DISCARDING_PROGRAMS.values(), ids=DISCARDING_PROGRAMS.keys())
def test_program_with_a_discarded_file_fails(repository: bkv.Repository, code: str) -> None:
    result = run_program(repository, PRELUDE + code)
    assert (result.returncode, "is not staged" in result.stderr) == (1, True), result.stderr
    assert repository.list_entries() == []


@pytest.mark.parametrize("code", SUCCESSFUL_PROGRAMS.values(), ids=SUCCESSFUL_PROGRAMS.keys())
def test_program_without_an_unreported_discard_succeeds(repository: bkv.Repository, code: str) -> None:
    # This callback is registered before the package's, so it runs after that.
    callback = "import atexit, os; file, pid = None, os.getpid(); atexit.register(lambda: file and os.getpid() == pid and file.close())\n"
    result = run_program(repository, callback + PRELUDE + code)
    assert result.returncode == 0, result.stderr
    assert repository.read("a") == b"x"


def test_close_without_a_python_caller_stages_its_file(repository: bkv.Repository) -> None:
    result = run_program(repository, PRELUDE + "file = files.open(':a', 'w'); file.write('x'); atexit.register(file.close)")
    assert (result.returncode, result.stderr, repository.read("a")) == (0, "", b"x")


def test_exit_status_keeps_the_other_output(repository: bkv.Repository) -> None:
    code = "import atexit; atexit.register(print, 'callback')\n" + PRELUDE + "log = open('log', 'w'); log.write('buffered')\n"
    result = run_program(repository, code + DISCARDING_PROGRAMS["unclosed"])
    assert (result.returncode, result.stdout, Path(repository.path, "log").read_text()) == (1, "callback\n", "buffered")


def test_forked_worker_with_a_discarded_file_fails(repository: bkv.Repository) -> None:
    code = "worker = multiprocessing.get_context('fork').Process(target=lambda: files.open(':a', 'w').write('x'))\n"
    assert run_program(repository, PRELUDE + code + "worker.start(); worker.join(); sys.exit(worker.exitcode)").returncode == 1


def test_immediate_exit_keeps_a_status_that_reports_a_failure(repository: bkv.Repository) -> None:
    assert run_program(repository, PRELUDE + "file = files.open(':a', 'w'); os._exit(3)").returncode == 3


POOL_PROGRAM = """
import concurrent.futures, fsspec, multiprocessing
def run_task(action):
    file = fsspec.filesystem("bkv").open(":" + action, "w") if action != "idle" else None
    if action == "closed": file.close()
    if action == "cycle": cycle = [file]; cycle.append(cycle)
    if action == "failed": del file; raise EOFError("own failure")
if __name__ == "__main__":
    context = multiprocessing.get_context("{method}")
    with {pool} as pool:
        for action in ("cycle", "unclosed", "idle", "closed", "failed"):
            try: list(pool.map(run_task, [action]))
            except Exception as error: print(action, action + " is not staged" in str(error), "own failure" == str(error))
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
@pytest.mark.parametrize("pool", ["context.Pool(1)", "concurrent.futures.ProcessPoolExecutor(1, context)"])
def test_pool_task_with_a_discarded_file_fails(repository: bkv.Repository, method: str, pool: str) -> None:
    Path(repository.path, "program.py").write_text(POOL_PROGRAM.format(method=method, pool=pool))
    result = run_program(repository, "import runpy; runpy.run_path('program.py', run_name='__main__')")
    assert result.stdout.splitlines() == ["cycle True False", "unclosed True False", "failed False True"], result.stderr
    assert [entry.key for entry in repository.list_entries()] == ["closed"]


@expect_failure("assert 0 == 1", "a later task may still close the file, and the pool ends its worker by a signal")
def test_pool_whose_worker_keeps_an_unclosed_file_fails(repository: bkv.Repository) -> None:
    code = "kept = []\ndef save(): kept.append(files.open(':a', 'w'))\n"
    code += "with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(save)"
    result = run_program(repository, PRELUDE + code)
    assert result.returncode == 1
    assert ":a is not staged" in result.stderr


@expect_failure(
    "DiscardedWriteError: :b is not staged", "the failed call leaves its file to the garbage collector, as a program that omits close does"
)
def test_handled_failure_that_leaves_a_file_unclosed_succeeds(repository: bkv.Repository) -> None:
    call = "pyarrow.parquet.write_table(pyarrow.table({'gain': [1]}), ':b', compression='unknown', filesystem=files)"
    result = run_program(repository, PRELUDE + f"import pyarrow.parquet\ntry: {call}\nexcept Exception: pass\nfiles.pipe(':a', b'x')")
    assert result.returncode == 0, result.stderr
