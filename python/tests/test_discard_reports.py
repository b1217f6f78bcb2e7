"""No program continues or exits as after a success once its write is discarded."""

import subprocess
import sys
from pathlib import Path

import bkv
import pytest
from conftest import needs_monitoring

PRELUDE = "import atexit, bkv, fsspec, gzip, multiprocessing, os, sys, threading, time\nfiles = fsspec.filesystem('bkv')\n"
PRELUDE += """
def fail_write(file, content):
    file.write(content)
    raise EOFError
def handle_failed_write(mode='wb'):
    try: fail_write(files.open(':a', mode), b'part' if 'b' in mode else 'part')
    except EOFError: pass
def run_worker(function):
    worker = multiprocessing.get_context('fork').Process(target=function)
    worker.start(); worker.join(); sys.exit(worker.exitcode)
"""
GENERATOR = "def write_value():\n with files.open(':a', 'w') as file: yield file.write('x')\ngenerator = write_value(); next(generator)\n"

DISCARDING_PROGRAMS = {
    "unclosed": "handle_failed_write()",
    "unclosed text": "handle_failed_write('w')",
    "open at exit": "file = files.open(':a', 'w'); fail_write(file, 'x')",
    "open at exit after a handler": "file = files.open(':a', 'w')\ntry: fail_write(file, 'x')\nexcept EOFError: pass",
    "open at exit in a wrapper": "import zipfile; file = files.open(':a', 'wb'); archive = zipfile.ZipFile(file, 'w')",
    "failed argument": "files.open(':a', 'wb').write(1 / 0)",
    "failed native function": "import pickle; pickle.dump([bytes(1 << 20), threading.Lock()], files.open(':a', 'wb'))",
    "failed iterator": "def open_file(): return files.open(':a', 'w')\nopen_file().writelines(str(1 / n) for n in (1, 0))",
    "wrong arguments": "fail_write(files.open(':a', 'wb'))",
    "later cell": "exec(\"file = files.open(':a', 'w')\")\nexec(\"try: fail_write(file, 'x')\\nexcept EOFError: pass\")",
    "other thread": "threading.Thread(target=lambda file: time.sleep(0.1) or fail_write(file, 'x'), args=[files.open(':a', 'w')]).start()",
    "forked worker": "run_worker(handle_failed_write)",
    "immediate exit": "file = files.open(':a', 'w'); file.write('x'); os._exit(0)",
    "daemon thread": "threading.Thread(target=lambda file: time.sleep(600), args=[files.open(':a', 'wb')], daemon=True).start()",
    "compressor": "with gzip.open(files.open(':a', 'wb'), 'wt') as stream: fail_write(stream, 'x')",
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
    "exit callback": "atexit.register(handle_failed_write)",
    "failed finalizer": "files.open(':' + 'k' * 100_000, 'wb').write(gzip.compress(b'x'))",
    "commit": "handle_failed_write('w')\nwith bkv.Repository().transaction('Add b') as transaction: transaction.put('b', 'x')",
}

SUCCESSFUL_PROGRAMS = {
    "retry": "handle_failed_write()\ntry: files.exists(':a')\nexcept bkv.DiscardedWriteError: files.pipe(':a', b'x')",
    "handled failure": "try:\n with fsspec.open('bkv://:a', 'w'): raise EOFError\nexcept EOFError: files.pipe(':a', b'x')",
    "handled failure of several files": "try:\n with fsspec.open_files(['bkv://:a', 'bkv://:b'], 'w'): raise EOFError\n"
    "except EOFError: files.pipe(':a', b'x')",
    "exit callback": "file = files.open(':a', 'wb'); file.write(b'x')",
    "fork": "file = files.open(':a', 'wb'); file.write(b'x')\nif os.fork() == 0: sys.exit(0)\nassert os.wait()[1] == 0",
}

UNCLOSED_PROGRAMS = {
    "expression": "files.open(':a', 'w').write('x')",
    "native function": "print('x', end='', file=files.open(':a', 'w'))",
    "local variable": "def write_value():\n file = files.open(':a', 'w'); file.write('x')\nwrite_value()",
    "global variable": "file = files.open(':a', 'w'); file.write('x')",
    "global wrapper": "import io; file = files.open(':a', 'wb'); stream = io.TextIOWrapper(file); stream.write('x')",
    "handled in a callee": "def save(file):\n try: int('x')\n except ValueError: file.write('x')\nsave(files.open(':a', 'w'))",
    "exit callback": "atexit.register(lambda: files.open(':a', 'wb').write(b'x'))",
    "forked worker": "run_worker(lambda: files.open(':a', 'w').write('x'))",
    "commit by the program": "files.open(':a', 'w').write('x'); sys.exit(os.system('bkv commit -m Add') != 0)",
    "fork": "file = files.open(':a', 'w'); file.write('y'); file.flush()\nif os.fork() == 0: del file; os._exit(0)\n"
    "assert os.wait()[1] == 0 and not files.exists(':a'); files.pipe(':a', b'x'); file.buffer.discard()",
}


def run_program(repository: bkv.Repository, code: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-c", code], cwd=repository.path, capture_output=True, text=True, check=False)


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


def test_exit_status_keeps_the_other_output(repository: bkv.Repository) -> None:
    code = "import atexit; atexit.register(print, 'callback')\n" + PRELUDE + "log = open('log', 'w'); log.write('buffered')\n"
    result = run_program(repository, code + DISCARDING_PROGRAMS["unclosed"])
    assert (result.returncode, result.stdout, Path(repository.path, "log").read_text()) == (1, "callback\n", "buffered")


@needs_monitoring
@pytest.mark.parametrize("code", UNCLOSED_PROGRAMS.values(), ids=UNCLOSED_PROGRAMS.keys())
def test_successful_program_stages_its_unclosed_file(repository: bkv.Repository, code: str) -> None:
    result = run_program(repository, PRELUDE + code)
    assert (result.returncode, result.stderr) == (0, "")
    assert repository.read("a") == b"x"


@pytest.mark.xfail(strict=True, reason="an exception that has reached the file's opener may have interrupted the write")
def test_unclosed_file_is_staged_after_an_unrelated_exception(repository: bkv.Repository) -> None:
    code = "file = files.open(':a', 'w'); file.write('x')\ntry: int('x')\nexcept ValueError: pass"
    assert run_program(repository, PRELUDE + code).returncode == 0


@pytest.mark.xfail(strict=True, reason="a handler of the exception may have expected the file to be complete")
def test_handled_failure_after_a_write_to_an_unclosed_file_succeeds(repository: bkv.Repository) -> None:
    assert run_program(repository, PRELUDE + "handle_failed_write(); files.pipe(':a', b'x')").returncode == 0


@pytest.mark.xfail(strict=True, reason="a pool ignores the exit status of its workers")
def test_pool_task_with_a_discarded_file_fails(repository: bkv.Repository) -> None:
    code = "with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(handle_failed_write)"
    assert run_program(repository, PRELUDE + code).returncode == 1


ABANDONING_CALLS = {
    "encoding": "files.open(':b', 'w', encoding='unknown')",
    "parquet": "import pyarrow.parquet as parquet, pyarrow; parquet.write_table(pyarrow.table({'gain': [1]}), ':b', compression='unknown', "
    "filesystem=files)",
}


@needs_monitoring
@pytest.mark.parametrize("call", ABANDONING_CALLS.values(), ids=ABANDONING_CALLS.keys())
def test_handled_failure_that_leaves_a_file_unclosed_succeeds(repository: bkv.Repository, call: str) -> None:
    result = run_program(repository, PRELUDE + f"try: {call}\nexcept Exception: pass\nfiles.pipe(':a', b'x')")
    assert result.returncode == 0, result.stderr
