"""The `python` and `sh` blocks of the documentation run, and its links resolve."""

import ast
import inspect
import os
import re
import subprocess
import sys
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

import exactstream
from exactstream import build_index
from exactstream.storage import open_store
from exactstream.testing.corpus import generate_corpus
from tests.formats.tokens.files import generate_documents, write_mds, write_megatron

REPOSITORY = Path(__file__).parents[2]
INDEX_PAGES = [
    REPOSITORY / name / "README.md" for name in ("benchmarks", "examples", "experiments", "journal")
]
PAGES = sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"), *INDEX_PAGES])
FRAGMENT_PAGE_NAMES = ("README.md", "integrations.md", "operations.md")
PYTORCH_PAGE_NAMES = (*FRAGMENT_PAGE_NAMES, "tutorial.md", "migration.md")


def list_blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", page.read_text(), re.DOTALL | re.MULTILINE)


def select_pages(language):
    pages = [page for page in PAGES if list_blocks(page, language)]
    return pytest.mark.parametrize("page", pages, ids=lambda page: page.name)


def run_command(arguments, directory):
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": f"{REPOSITORY}{os.pathsep}{REPOSITORY / 'examples'}",
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }
    result = subprocess.run(
        arguments, cwd=directory, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr[-4000:]
    return result.stdout


def skip_without_pytorch(page):
    if page.name in PYTORCH_PAGE_NAMES:
        pytest.importorskip("torch")


@select_pages("python")
def test_python_blocks_run(page, tmp_path, bucket):
    skip_without_pytorch(page)
    for seed, name in enumerate(["web", "code"]):
        generate_corpus(tmp_path / name, row_count=600, shard_count=2, seed=seed)
        build_index(tmp_path / name, tmp_path / f"{name}-index", pattern="*.jsonl")
    (tmp_path / "corpus").mkdir()
    pyarrow.parquet.write_table(pyarrow.table({"tokens": [[1, 2]]}), tmp_path / "corpus/a.parquet")
    (tmp_path / "megatron").mkdir()
    write_megatron(tmp_path / "megatron/web_text_document.bin", generate_documents(2000))
    (tmp_path / "mds").mkdir()
    write_mds(tmp_path / "mds/shard.00000.mds", [b"first text", b"second text"])
    open_store(bucket.url).write_object("web/a.jsonl", b'{"text": "a"}\n')
    script = ""
    for number, code in enumerate(list_blocks(page, "python")):
        code, names = code.replace("s3://corpus", bucket.url), "{}"
        if page.name in FRAGMENT_PAGE_NAMES:
            script += "from tests.docs.training_names import create_names\n"
            names = f"create_names({code!r}, 'run-{number}')"
        script += f"exec({code!r}, {names})\n"
    run_command([sys.executable, "-c", script], tmp_path)


@select_pages("sh")
def test_shell_blocks_run(page, tmp_path):
    skip_without_pytorch(page)
    for code in list_blocks(page, "py"):
        if match := re.match(r"# (\w+\.py)\n", code):
            (tmp_path / match[1]).write_text(code)
    script = "".join(list_blocks(page, "sh"))
    output = run_command(["bash", "-euo", "pipefail", "-c", script], tmp_path)
    if page.name == "tutorial.md":
        step_pattern = re.compile(
            r"^step .*, loss", re.MULTILINE
        )  # Its rounding depends on the CPU.
        assert step_pattern.findall(output) == step_pattern.findall(page.read_text()) != []


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY)))
def test_links_resolve(page):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text()):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        assert target.exists(), link
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", h).replace(" ", "-") for h in headings], link


def test_error_tables_quote_existing_messages():
    texts = [
        node.name if isinstance(node, ast.ClassDef) else str(node.value)
        for path in REPOSITORY.glob("src/**/*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Constant | ast.ClassDef)
    ]
    section = (REPOSITORY / "docs/operations.md").read_text().partition("\n## Errors\n")[2]
    cells = re.findall(r"^\| (.*?) \|", section, re.MULTILINE)
    phrases = re.findall(r"`(.*?)`", " ".join(cells))
    assert phrases
    assert [phrase for phrase in phrases if not any(phrase in text for text in texts)] == []


@pytest.mark.parametrize(
    "class_name",
    [
        "CsvOptions",
        "Loader",
        "LoaderOptions",
        "PrefetchOptions",
        "Source",
        "StorageOptions",
        "TimeoutOptions",
        "TokenFileOptions",
        "TransformOptions",
    ],
)
def test_parameter_table_matches_signature(class_name):
    manual = "\n".join(page.read_text() for page in PAGES)
    [table] = re.findall(rf"^\| `{class_name}` \|.*\n\|-.*\n((?:\|.*\n)+)", manual, re.MULTILINE)
    cells = re.findall(r"^\| (.*?) \|", table, re.MULTILINE)
    expected_names = inspect.signature(getattr(exactstream, class_name)).parameters
    assert sorted(re.findall(r"`(\w+)`", " ".join(cells))) == sorted(expected_names)


def test_readme_counts_the_known_issues():
    rows = re.findall(r"^\| .*\[`test_", (REPOSITORY / "docs/known-issues.md").read_text(), re.M)
    assert f"There are {len(rows)} [known issues]" in (REPOSITORY / "README.md").read_text()
