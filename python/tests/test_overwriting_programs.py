"""A program that overwrites the key "a" stages its whole value, or fails and keeps the earlier one."""

from pathlib import Path

import bkv
import pytest
from conftest import commit_values, run_program

PRELUDE = """
import asyncio, contextlib, csv, fsspec, io, os, pickle, sys, threading, time
files = fsspec.filesystem('bkv')
def start_file():
    file = files.open(':a', 'w'); file.write('header'); return file
def open_key(path, mode): return files.open(path, mode)
def generate_rows():
    file = files.open(':a', 'w')
    for row in (1, 0, 2): file.write(str(row)); yield row
"""
ARROW = "import pyarrow, pyarrow.compute, pyarrow.csv, pyarrow.dataset, pyarrow.fs\n"
CHUNKS = "pandas.read_csv(io.StringIO('gain\\n1\\n2\\n'), chunksize=1)"
LOOP = "def save():\n file = files.open(':a', 'w')\n for item in {}: file.write('new')\nsave()"
OUTPUTS = "outputs = {{}}\nfor path in {}:\n try: outputs[path] = files.open(path, 'x')\n except FileExistsError: pass\n"
OUTPUTS += "for file in outputs.values(): file.write('new')"
HELD_FILE = "outputs = {{'a': open_key(':a', 'w')}}\n{}\noutputs['a'].write('new')"

UNCLOSED_PROGRAMS = {
    "later key exists": OUTPUTS.format("(':b', ':a')"),
    "no key exists": OUTPUTS.format("(':b', ':c')"),
    "later key is absent": HELD_FILE.format("with contextlib.suppress(FileNotFoundError): open_key(':absent', 'r')"),
    "held at exit": HELD_FILE.format(""),
    "loop over chunks": "import pandas\n" + LOOP.format(CHUNKS),
    "loop over a list": LOOP.format("[1, 2]"),
    "loop over a file": LOOP.format("files.open('main:a')"),
    "loop over a generator": LOOP.format("(row for row in (1, 2))"),
    "loop over a DictReader": LOOP.format("csv.DictReader(['gain', '1'])"),
    "later loop": f"import pandas; file = start_file()\nfor chunk in {CHUNKS}: pass",
    "await": "async def save():\n file = start_file(); await asyncio.sleep(0.01); file.write('new')\nasyncio.run(save())",
    "async for": "async def generate_values(): yield 'new'\nasync def save():\n file = start_file()\n"
    " async for value in generate_values(): file.write(value)\nasyncio.run(save())",
    "abandoned generator": "for row in generate_rows(): break",
    "failed loop over a generator": "for row in generate_rows(): 1 / row",
    "failed consumer": "sum(1 / row for row in generate_rows())",
    "failed sender": "def write_rows():\n file = start_file()\n while True: file.write((yield))\n"
    "def save():\n sink = write_rows(); next(sink); sink.send('part'); 1 / 0\nsave()",
    "opened in a handler": "def save():\n try: 1 / 0\n except ZeroDivisionError: file = start_file(); raise\nsave()",
    "failed task": "async def fail_write(file): file.write('part'); 1 / 0\n"
    "async def save(): await asyncio.create_task(fail_write(start_file()))\nasyncio.run(save())",
    "failed thread": "from concurrent.futures import ThreadPoolExecutor\ndef save(): file = start_file(); 1 / 0\n"
    "with ThreadPoolExecutor() as pool: pool.submit(save).result()",
    "pickle with keywords": "pickle.dump([bytes(1 << 20), threading.Lock()], **{'file': files.open(':a', 'wb')})",
    "pickle in map": "list(map(lambda path: pickle.dump([bytes(1 << 20), threading.Lock()], files.open(path, 'wb')), [':a']))",
    "invalid row": "csv.writer(files.open(':a', 'w')).writerows([[1], 2])",
    "invalid row in specialized bytecode": "def save(path, rows): csv.writer(files.open(path, 'w')).writerows(rows)\n"
    "for _ in range(60): save(':b', [[1]])\nsave(':a', [[1], 2])",
    "failed argument": "start_file().write(1 / 0)",
    "wrong arguments": "def finish_file(file, footer): pass\nfinish_file(start_file())",
    "unknown method": "start_file().writerows([1])",
    "numpy": "import numpy; numpy.savetxt(files.open(':a', 'w'), numpy.array([1, 'x'], dtype=object), fmt='%d')",
    "tar": "import tarfile\ndef save():\n archive = tarfile.open(fileobj=files.open(':a', 'wb'), mode='w|gz')\n"
    " archive.add(os.__file__); archive.add('absent')\nsave()",
    "logging": "import logging; logging.basicConfig(stream=files.open(':a', 'w')); logging.error('new')",
    "pyarrow CSV": ARROW + "table = pyarrow.table({'name': ['a'] * 3000 + ['b,']})\n"
    "pyarrow.csv.write_csv(table, files.open(':a', 'wb'), pyarrow.csv.WriteOptions(quoting_style='none'))",
    "pyarrow stream": ARROW + "def save():\n stream = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files)).open_output_stream(':a')\n"
    " stream.write(b'part'); 1 / 0\nsave()",
    "pyarrow IPC": ARROW + "def save(table):\n writer = pyarrow.ipc.new_stream(files.open(':a', 'wb'), table.schema)\n"
    " writer.write(table); 1 / 0\nsave(pyarrow.table({'gain': [1]}))",
}

# After a failure, pyarrow's threads still release Python objects. One that meets Python's shutdown hangs the exit, with any file system.
EXIT_WITHOUT_SHUTDOWN = """
def report_failure(*details):
    sys.__excepthook__(*details)
    while any(not writer.closed for writer in list(files._writers.values())): time.sleep(0.01)
    sys.stderr.flush(); os._exit(1)
sys.excepthook = report_failure
"""
DATASET = EXIT_WITHOUT_SHUTDOWN + ARROW + "schema = pyarrow.schema([('gain', pyarrow.int64())])\n{}\n"
DATASET += "pyarrow.dataset.write_dataset({}, ':runs', filesystem=files, {})"
BATCHES = "def generate_batches():\n yield pyarrow.record_batch([[1]], schema=schema); time.sleep(0.5)\n {}"
FAILED_BATCHES = BATCHES.format("raise OSError('sensor')")
TEXT_TABLE = (
    "table = pyarrow.Table.from_batches([pyarrow.record_batch({'gain': ['1'] * 30000})] * 200 + [pyarrow.record_batch({'gain': ['x']})])"
)
CAST = "pyarrow.dataset.dataset(table).scanner(columns={'gain': pyarrow.compute.field('gain').cast('int64')})"
SHORT_ROW = "source = io.BytesIO(b'gain,lab\\n' + b'1,2\\n' * 9_000_000 + b'1\\n')"
REMOVAL = "OSError: [Errno 16]"

# Each has a part of the expected error message.
FAILING_PROGRAMS = {
    "CSV dataset": (DATASET.format(FAILED_BATCHES, "generate_batches()", "schema=schema, format='csv'"), "OSError: sensor"),
    "Parquet dataset": (DATASET.format(FAILED_BATCHES, "generate_batches()", "schema=schema, format='parquet'"), "OSError: sensor"),
    "cast in threads": (DATASET.format(TEXT_TABLE, CAST, "format='parquet'"), "Failed to parse"),
    "cast": (DATASET.format(TEXT_TABLE, CAST, "format='csv', use_threads=False"), "Failed to parse"),
    "short row": (DATASET.format(SHORT_ROW, "pyarrow.csv.open_csv(source)", "format='parquet'"), "Expected 2 columns"),
    "DuckDB": (
        "import duckdb; database = duckdb.connect(); database.register_filesystem(files)\n"
        "database.sql(\"copy (select if(range < 900000, range, error('sensor')) from range(1000000)) to 'bkv://:/a' (format csv)\")",
        "Error: sensor",
    ),
    "rm": ("with start_file(): files.rm(':a')", REMOVAL),
    "rm in a wrapper": (
        "def call_method(method, *arguments): return method(*arguments)\n"
        "with call_method(files.open, ':a', 'wb') as file: file.write(b'new'); call_method(files.rm, ':a')",
        REMOVAL,
    ),
    "rm in a thread": (
        "async def save():\n with await asyncio.to_thread(start_file): await asyncio.to_thread(files.rm, ':a')\nasyncio.run(save())",
        REMOVAL,
    ),
}

WRITE = "with fsspec.open('{}bkv://:a', 'w') as file: file.write('new')"
REPORT = "@contextlib.contextmanager\ndef report_failure():\n try: yield\n except ValueError:\n  {}\nwith report_failure(): int('x')"
SUCCESSFUL_PROGRAMS = {
    "report": REPORT.format(WRITE.format("")),
    "report through a cache": REPORT.format(WRITE.format("simplecache::")),
    "pool in a block": "import multiprocessing\nwith files.open(':a', 'w') as file:\n file.write('new')\n"
    " with multiprocessing.get_context('fork').Pool(2) as pool: pool.map(abs, [1])",
    "dataset": DATASET.format(BATCHES.format("pass"), "generate_batches()", "schema=schema, format='csv'")
    + "\nassert files.cat(':runs/part-0.csv') == b'\"gain\"\\n1\\n'; files.pipe(':a', b'new')",
}

DEVICE = "import os\nclass Device:\n def __del__(self, write=os.write):\n  try: self.port\n  except AttributeError: write(1, b'released')\n"
FINALIZED_PROGRAMS = {
    "global variable": DEVICE + "device = Device()",
    "other module": "import lab; device = lab.device = lab.Device(); del device",
    "package": DEVICE + "fsspec.device = Device()",
    "standard library": DEVICE + "sys.device = Device()",
    "pandas": DEVICE + "import duckdb, pandas; device = Device(); pandas.DataFrame({'gain': [1]}).to_csv('bkv://:b')",
}


@pytest.fixture(autouse=True)
def commit_earlier_value(repository: bkv.Repository, set_environment: None) -> None:
    commit_values(repository, {"a": b"old"})


def expect_earlier_value(repository: bkv.Repository) -> None:
    assert {entry.key: repository.read(entry.key) for entry in repository.list_entries()} == {"a": b"old"}


@pytest.mark.parametrize("code", UNCLOSED_PROGRAMS.values(), ids=UNCLOSED_PROGRAMS.keys())
def test_unclosed_file_is_discarded_with_an_error(repository: bkv.Repository, code: str) -> None:
    result = run_program(repository, PRELUDE + code)
    assert (result.returncode, "is not staged" in result.stderr) == (1, True), result.stderr
    expect_earlier_value(repository)


@pytest.mark.parametrize(("code", "message"), FAILING_PROGRAMS.values(), ids=FAILING_PROGRAMS.keys())
def test_failed_program_keeps_the_earlier_value(repository: bkv.Repository, code: str, message: str) -> None:
    result = run_program(repository, PRELUDE + code)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
    expect_earlier_value(repository)


@pytest.mark.parametrize("code", SUCCESSFUL_PROGRAMS.values(), ids=SUCCESSFUL_PROGRAMS.keys())
def test_closed_file_is_staged(repository: bkv.Repository, code: str) -> None:
    result = run_program(repository, PRELUDE + code)
    assert (result.returncode, repository.read("a")) == (0, b"new"), result.stderr


@pytest.mark.parametrize("code", FINALIZED_PROGRAMS.values(), ids=FINALIZED_PROGRAMS.keys())
def test_write_does_not_change_an_exception_at_shutdown(repository: bkv.Repository, code: str) -> None:
    Path(repository.path, "lab.py").write_text(DEVICE)
    result = run_program(repository, f"{PRELUDE}{code}\n{WRITE.format('')}")
    assert (result.returncode, result.stdout, result.stderr) == (0, "released", "")
