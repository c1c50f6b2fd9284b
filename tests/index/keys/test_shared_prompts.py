"""Rows that share only prompts are unrelated, and a copy of such a row is still found."""

import random
from pathlib import Path

import pytest

from exactstream import Loader, Source, remove_copies
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from tests.index.keys.test_row_keys import write_rows
from tests.support.progress import save_progress
from tests.support.rebuilds import build_and_confirm, rebuild_index

ROW_COUNT = 300


@pytest.fixture(autouse=True)
def create_data_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("data").mkdir()


def create_text(seed, byte_count):
    return random.Random(seed).randbytes(byte_count).hex(" ", 3)[:byte_count]


def create_messages(prompt, question, answer, names=("role", "content")):
    turns = [("system", prompt), ("user", question), ("assistant", answer)]
    return {"messages": [dict(zip(names, turn, strict=True)) for turn in turns]}


DECLARED_SHAPES = {
    "messages": create_messages,
    "short turns": lambda p, q, a: create_messages(p, q[:9], a[:5], ("from", "value")),
    "system and tools": lambda p, q, a: {"system": p, "tools": p[::-1], "q": q, "a": a},
}
SHAPES = DECLARED_SHAPES | {
    "context": lambda p, q, a: {"context": p, "title": p[:30], "q": q, "a": a[:5]},
    "three prompts": lambda p, q, a: {"x": p, "y": p[1:], "z": p[2:], "q": q, "a": a},
}
COPY_COLUMNS = {
    "new ID": lambda seed: {"id": random.Random(seed).randbytes(18).hex()},
    "long text": lambda seed: {"rendered": create_text(seed, 3000)},
    "tokens": lambda seed: {n: list(random.Random(f"{seed}{n}").randbytes(900)) for n in "ilm"},
}


def create_rows(shape, name, row_count=ROW_COUNT):
    """With 200 prompts, some occur once in a file, and others several times."""
    generator, rows = random.Random(name), []
    for _ in range(row_count):
        prompt = create_text(generator.randrange(200), 800)
        question, answer = (create_text(generator.random(), length) for length in (30, 60))
        rows.append(
            {"id": generator.randbytes(18).hex(), **SHAPES[shape](prompt, question, answer)}
        )
    return rows


def read_row_ids(source_name="all", checkpoint_location=None, **options):
    sources = {source_name: Source("index", **options)}
    with Loader(sources, global_batch_size=512, checkpoint_location=checkpoint_location) as loader:
        row_ids = {row_id for batch in loader for row_id in batch.row_ids}
        if checkpoint_location:
            save_progress(loader).result()
    return row_ids


@pytest.mark.parametrize(
    ("shape", "row_count"),
    [*((shape, ROW_COUNT) for shape in SHAPES), *((shape, 8) for shape in DECLARED_SHAPES)],
)
def test_new_shard_with_shared_prompts_is_accepted(shape, row_count):
    write_rows("a.jsonl", create_rows(shape, "a"))
    rebuild_index()
    read_row_ids("old", "job", excluded_row_ids=(row_ids := list(range(10, ROW_COUNT))))
    remove_copies("index", row_ids=row_ids)
    write_rows("b.parquet", [row | {"score": 1} for row in create_rows(shape, "b", row_count)])
    assert not rebuild_index().confirmation_key
    assert len(read_row_ids("new", "job", allow_repeated_rows=True)) == 10 + row_count
    with open_index("index") as index:
        assert not any(file.inherited_values or file.is_edited for file in index.list_files())


@pytest.mark.parametrize("shape", SHAPES)
def test_shard_with_the_prompts_of_a_deleted_one_is_not_edited(shape):
    write_rows("a.jsonl", create_rows(shape, "a"))
    rebuild_index()
    Path("data/a.jsonl").unlink()
    write_rows("b.jsonl", create_rows(shape, "b"))
    build_and_confirm(build=rebuild_index)
    assert len(read_row_ids(subset=(0, 0.5))) == ROW_COUNT // 2


@pytest.mark.parametrize("copy_count", [6, ROW_COUNT])
@pytest.mark.parametrize("change", COPY_COLUMNS)
@pytest.mark.parametrize("shape", SHAPES)
def test_copy_of_a_row_with_a_shared_prompt_is_found(shape, change, copy_count):
    def copy_rows(name):
        return [row | COPY_COLUMNS[change](f"{name}{i}") for i, row in enumerate(rows[:copy_count])]

    write_rows("a.jsonl", rows := create_rows(shape, "a"))
    rebuild_index()
    row_ids = read_row_ids(subset=(0, 0.5))
    read_row_ids("old", "job", excluded_row_ids=[3])
    write_rows("b.jsonl", copy_rows("b"))
    fingerprint = rebuild_index().fingerprint
    row_ids |= {ROW_COUNT + row_id for row_id in row_ids if row_id < copy_count}
    assert read_row_ids(subset=(0, 0.5)) == row_ids
    with pytest.raises(ConfigurationError, match=r"row_ids instead: 303$"):
        read_row_ids("new", "job", allow_repeated_rows=True)
    remove_copies("index", row_ids=[1, 4, 301, 304], fingerprint=fingerprint)
    write_rows("c.jsonl", copy_rows("c"))
    with pytest.raises(DataError, match=r"indices \[1, 4\]"):
        rebuild_index()


def test_short_texts_tell_apart_rows_that_share_their_two_longest_values():
    def create_short_rows(name):
        rows = ({"text": f"<<{name}{i}>>", "id": i} for i in range(5000))
        return [r | {"prompt": (p := f"{r['id'] % 500} " * 50), "tools": p * 2} for r in rows]

    write_rows("a.jsonl", rows := create_short_rows("a"))
    rebuild_index()
    row_ids = read_row_ids(subset=(0, 0.1))
    write_rows("b.jsonl", [row | {"id": -1} for row in rows])
    write_rows("c.jsonl", create_short_rows("c"))
    rebuild_index()
    expected_ids = row_ids | {5000 + row_id for row_id in row_ids}
    assert {row_id for row_id in read_row_ids(subset=(0, 0.1)) if row_id < 10_000} == expected_ids


def test_boilerplate_identifies_no_row_of_a_short_last_chunk(monkeypatch):
    def write_file(name):
        texts = (create_text(f"{name}{i}", 40) for i in range(51))
        write_rows(name, [{"text": text, "license": "No warranty. " * 9} for text in texts])

    monkeypatch.setattr("exactstream.index.keys.row_keys._CHUNK_ROW_COUNT", 50)
    write_file("a.jsonl")
    rebuild_index()
    remove_copies("index", row_ids=[50])
    write_file("b.jsonl")
    assert rebuild_index().row_count == 102


@pytest.mark.parametrize("has_messages", [False, True])
def test_document_in_a_system_prompt_identifies_a_row_with_a_common_question(has_messages):
    def write_file(name, is_copy):
        pairs = [(create_text(i, 900), create_text(i % 20, 30)[::-1]) for i in range(400)]
        rows = [create_messages(prompt, question, "yes") for prompt, question in pairs]
        for row in rows:
            row["messages"][1]["role"] = "human" if is_copy else "user"
        rows = rows if has_messages else [{"system": p, "q": q} for p, q in pairs[:100]]
        notes = (create_text(f"note {i}", 99) if is_copy else i for i in range(400))
        write_rows(name, [row | {"note": next(notes)} for row in rows])

    write_file("a.jsonl", is_copy=False)
    rebuild_index()
    remove_copies("index", row_ids=[7])
    write_file("b.jsonl", is_copy=True)
    with pytest.raises(DataError, match=r"indices \[7\]"):
        rebuild_index()


def check_erased_copy(rows, **columns):
    """Erase row 10, and copy all rows with `columns`, which are functions of the index."""
    write_rows("a.jsonl", rows)
    rebuild_index()
    remove_copies("index", row_ids=[10])
    write_rows("b.jsonl", [r | {n: f(i) for n, f in columns.items()} for i, r in enumerate(rows)])
    with pytest.raises(DataError, match=r"indices \[10\]"):
        rebuild_index()


def create_questions():
    """Five rows share each context, and the first of them has no other distinctive value."""
    questions = (create_text(f"question {i}", 45 if i % 5 else 18) for i in range(100))
    return [{"context": create_text(i // 5, 900), "q": q} for i, q in enumerate(questions)]


def test_ordinary_duplicates_do_not_make_a_text_a_prompt():
    texts = (create_text(i - (i % 4 == 1), 900) for i in range(100))
    rows = [{"text": text, "title": f"The title of article {i}"} for i, text in enumerate(texts)]
    check_erased_copy(rows, title="Another title of article {}".format)


def test_shared_examples_do_not_hide_the_own_text_of_a_row():
    examples = [create_text(f"example {i}", 300) for i in range(20)]
    rows = [{"examples": examples, "q": create_text(i, 50)} for i in range(100)]
    check_erased_copy(rows, score=int)


def test_short_question_is_found_with_another_short_column():
    check_erased_copy(create_questions(), quality=lambda _: "very good")


def test_value_without_spaces_identifies_a_row_with_a_frequent_prompt():
    prompts = (create_text(i * (i % 5 > 0), 300) for i in range(100))
    rows = [
        {"task": p, "formula": random.Random(i).randbytes(20).hex()} for i, p in enumerate(prompts)
    ]
    check_erased_copy(rows, note=lambda i: create_text(f"note {i}", 99))


def test_erased_system_prompt_and_question_are_refused_with_another_answer():
    def create_chat(index, seed):
        texts = (create_text(index, 900), create_text(f"q{index}", 40))
        return create_messages(*texts, create_text(f"{seed}{index}", 200))

    rows = [create_chat(index, "old") for index in range(100)]
    check_erased_copy(rows, messages=lambda index: create_chat(index, "new")["messages"])


@pytest.mark.parametrize("is_erased", [False, True])
def test_question_with_another_answer_is_found_although_its_context_remains(is_erased):
    def create_rows(name, contexts, answer_seed="old"):
        return [
            {
                "context": create_text(context, 900),
                "answer": create_text(f"{answer_seed}{name}{index}", 200),
                "q": create_text(f"{name}{index}", 40),
            }
            for index, context in enumerate(contexts)
        ]

    write_rows("a.jsonl", create_rows("a", range(10)))
    write_rows("b.jsonl", create_rows("b", contexts := [*range(10)] * 2))
    rebuild_index()
    read_row_ids("old", "job", excluded_row_ids=[7])
    if is_erased:
        remove_copies("index", row_ids=[7])
    write_rows("c.jsonl", create_rows("a", range(10), "new") + create_rows("b", contexts, "new"))
    message = r"indices \[7\]" if is_erased else "instead: 37"
    with pytest.raises(DataError if is_erased else ConfigurationError, match=message):
        rebuild_index()
        read_row_ids("new", "job", allow_repeated_rows=True)


def test_question_is_found_if_its_context_is_in_the_text_column():
    rows = [{"text": create_text(i // 2, 900), "q": create_text(f"q{i}", 40)} for i in range(100)]
    check_erased_copy(rows, rendered=lambda index: create_text(f"rendered {index}", 3000))


def create_many_shot_rows(has_messages):
    """All rows begin with the same 40 examples, which are longer than their questions."""
    examples = [create_text(f"example {index}", 300) for index in range(40)]
    questions = (create_text(index, 50) for index in range(100))
    if has_messages:
        return [
            {"messages": [{"role": "user", "content": t} for t in (*examples, q)]}
            for q in questions
        ]
    return [{"examples": examples, "q": question} for question in questions]


@pytest.mark.parametrize("change", COPY_COLUMNS)
@pytest.mark.parametrize("has_messages", [False, True])
def test_row_with_over_32_shared_examples_is_found(has_messages, change):
    create_columns = COPY_COLUMNS[change]
    columns = {
        name: lambda i, name=name: create_columns(f"b{i}")[name] for name in create_columns(0)
    }
    check_erased_copy(create_many_shot_rows(has_messages), **columns)
