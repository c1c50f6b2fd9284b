"""CSV and TSV as people save them. A malformed record is one bad row, and shifts no other."""

import csv
import gzip
import io
import random
from itertools import count
from pathlib import Path

import pytest
import zstandard

from exactstream import CsvOptions, build_index
from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import ReadOptions
from exactstream.formats.csv_reader import open_csv
from exactstream.index import open_index
from tests.support.jsonl_files import encode_rows

TEXTS = ["plain", "a, b; c\td", 'say "hi"', "two\nlines", "", " 007 ", "é 日本", '"', "a\r\nb,c\n"]
ROWS = [{"id": str(i), "text": text} for i, text in enumerate(TEXTS)]


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("data").mkdir()


def format_rows(rows=ROWS, **dialect):
    writer = csv.DictWriter(text := io.StringIO(), list(rows[0]), **dialect)
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


def read_rows(index_location="index", **options):
    """Return each row, or the message of a bad one."""
    rows = []
    with open_index(index_location, read_options=ReadOptions(**options)) as index:
        for row_id in range(index.row_count):
            try:
                rows.append(index.read_row(row_id))
            except ValueError as error:
                rows.append(str(error))
    return rows


def index_rows(content, name="a.csv", **options):
    Path("data", name).write_bytes(content.encode() if isinstance(content, str) else content)
    build_index("data", "index", process_count=1, **options)
    return read_rows()


TEXT, TSV_TEXT = format_rows(), format_rows(delimiter="\t")
SAVED_FILES = {
    "excel.csv": TEXT.encode("utf-8-sig"),
    "UPPER.CSV": TEXT.rstrip("\r\n"),
    "semicolons.csv": format_rows(delimiter=";"),
    "hint.csv": "sep=|\r\n" + format_rows(delimiter="|"),
    "tabs.csv": TSV_TEXT,
    "unicode.tsv": TSV_TEXT.encode("utf-16"),
    "mac.csv": format_rows(lineterminator="\r", quoting=csv.QUOTE_ALL),
    "text-mode.csv": format_rows(lineterminator="\r\r\n"),
    "blank.csv": "\n" + TEXT.replace("\r\n2,", "\r\n\r\n,\r\n \r\n2,") + ",\r\n\x1a",
    "members.csv.gz": b"".join(gzip.compress(part.encode()) for part in (TEXT[:25], TEXT[25:])),
    "frames.tsv.zst": b"".join(zstandard.compress(p.encode()) for p in TSV_TEXT.partition("two")),
}


@pytest.mark.parametrize("name", SAVED_FILES)
def test_saved_file_has_the_rows_of_a_clean_one(name):
    assert index_rows(SAVED_FILES[name], name) == ROWS


@pytest.mark.parametrize("options", [{"prefer_in_place": True}, {"columns": ["text"]}])
def test_columns_and_block_boundaries(options):
    names = options.get("columns", ROWS[0])
    expected_rows = [{name: row[name] for name in names} for row in ROWS]
    assert index_rows(TEXT, block_bytes=30, **options) == expected_rows
    assert read_rows(columns=["text"]) == [{"text": text} for text in TEXTS]
    with pytest.raises(ConfigurationError, match="columns includes 'body'"):
        build_index("data", "other", columns=["body"], process_count=1)


def test_long_field_and_unnamed_column():
    text = "line\n" * 100_000
    assert index_rows(f',text\n0,"{text}"\n') == [{"column_1": "0", "text": text}]


@pytest.mark.parametrize(
    "texts",
    [
        ['"Hello," he said', 'a 5" disk', '"Quoted"'],
        ['"opens', "plain", 'closes"', '5" disk'],
        ["a\rb"],
    ],
)
def test_tsv_without_quoting_keeps_its_quotes(texts):
    content = "id\ttext\n" + "".join(f"{i}\t{text}\n" for i, text in enumerate(texts))
    assert [row["text"] for row in index_rows(content, "a.tsv")] == texts


@pytest.mark.parametrize("name", ["a.csv", "a.tsv"])
def test_any_text_of_a_quoting_writer_is_restored(name):
    generator, characters = random.Random(0), ["a", " ", '"', ",", "\t", "\n", "\r\n", ";", "é"]
    for _ in range(3000):
        texts = ("".join(generator.choices(characters, k=generator.randrange(8))) for _ in count())
        rows = [{"id": str(i), "x": next(texts), "y": next(texts)} for i in range(3)]
        text = format_rows(rows, delimiter="\t" if name == "a.tsv" else ",")
        with open_csv(io.BytesIO(text.encode()), name, None) as reader:
            assert list(reader.iterate_records()) == [list(row.values()) for row in rows], text


@pytest.mark.parametrize(
    ("record", "message"),
    [
        (b"9,a,b", "line 3 has 3 fields, expected 2"),
        (b"9", "line 3 has 1 field,"),
        (b'9,"a\nb,c",d', "lines 3 to 4 has 3 fields"),
        (b'9,"never closed', "line 3 has a quote"),
        (b'9,"say "hi""', "line 3 has a quote"),
        (b'9,"say "hi"\nnot,a row\nnor,this"', "lines 3 to 5 has a quote"),
        (b'9,"a 5" disk\nnot,a row\nend"', "lines 3 to 5 has a quote"),
        (b"9,caf\xe9", "line 3 is not valid utf-8"),
        (b"\xef\xbb\xbfid,text", "line 3 repeats the header"),
    ],
)
@pytest.mark.parametrize("next_texts", [TEXTS, TEXTS[3:], ["plain"] * 3, ["plain"] * 30 + TEXTS])
def test_malformed_record_is_one_bad_row(record, message, next_texts):
    rows = [{"id": str(i), "text": text} for i, text in enumerate(next_texts)]
    tail = format_rows(rows).partition("\r\n")[2].encode()
    first, bad, *others = index_rows(b"id,text\n8,first\n" + record + b"\n" + tail)
    assert (first, others) == ({"id": "8", "text": "first"}, rows)
    assert message in bad


@pytest.mark.parametrize("name", ["a.csv", "a.tsv"])
def test_random_rows_between_cut_ones_are_all_kept(name):
    generator, delimiter = random.Random(0), "\t" if name == "a.tsv" else ","
    lines, expected_rows = [f"id{delimiter}text\n"], []
    for row_id in range(1500):
        words = generator.choices(
            ["word", "a, b", '"c"', "\n", "\t", "é"], k=generator.randrange(6)
        )
        row = {"id": str(row_id), "text": " ".join(["start", *words, "end"])}
        is_cut = row_id % 97 in (50, 51)
        line = format_rows([row], delimiter=delimiter).partition("\r\n")[2]
        lines.append(f'{row_id}{delimiter}"cut\n' if is_cut else line)
        expected_rows.append(None if is_cut else row)
    rows = index_rows("".join(lines), name)
    assert [row if isinstance(row, dict) else None for row in rows] == expected_rows


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("1,first\n2,second\n", "line 1 looks like a row.*--no-csv-header"),
        ("Export,,\nid,a,b\n1,2,3\n", "line 1 looks like a row or a title"),
        ("Group,,Other\nid,a,b\n1,2,3\n", "line 1 looks like a row or a title"),
        ("Export\nid,text\n1,a\n", "2 of 2 rows have another count, mostly 2"),
        ('id\ttext\n1\t"opens\n2\tcloses"\n', "--csv-quoting or --no-csv-quoting"),
        ("id,id\n1,2\n", "repeats a name"),
        ('id,text\n1,a\n2,"cut\nin the', "truncated: the quote in line 3"),
        ("id,text\n1,a\n" + "\0" * 600, "line 3 has 512 zero bytes"),
        ("<!DOCTYPE html>\n<p>Sign in</p>\n", "it is HTML"),
        ("version https://git-lfs.github.com/spec/v1\nsize 12\n", "Git LFS pointer"),
        (gzip.compress(TEXT.encode())[:-12], "truncated"),
        (zstandard.compress(TEXT.encode() * 9000)[:-9], "truncated"),
        (b"id,caf\xe9\n1,a\n", "header in line 1 is not valid utf-8.*--csv-encoding"),
    ],
    ids=range(13),
)
def test_ambiguous_or_damaged_file_is_refused(content, cause):
    with pytest.raises(DataError, match=f"a.csv: .*{cause}"):
        index_rows(content)


@pytest.mark.parametrize(
    "content",
    [
        "cat,gato\ndog,perro\nice cream,helado\n",
        "Paris;France\nRome;Italy\nLima;Peru\n",
        "apple\npear\nplum\n",
        "who won,question\ngo home,order\nwhy not,question\nhow so,question\n",
    ],
)
def test_first_row_of_short_words_needs_a_declaration(content):
    with pytest.raises(DataError, match=r"line 1 can be a header or a row.*--no-csv-header"):
        index_rows(content)
    for has_header in (False, True):
        rows = index_rows(content, csv=CsvOptions(has_header=has_header))
        assert len(rows) == content.count("\n") - has_header


@pytest.mark.parametrize(
    "content",
    [
        "Name,Hobby\nAda,Chess\nAlan,Running\n",
        "word\npear\nplum\n",
        "ville,pays\nRome,Italie\nLima,Pérou\n",
        "fruit,weight\npear,3\nplum,1\n",
        "lemma,part_of_speech\npear,noun\neat,verb\n",
    ],
)
def test_header_that_differs_from_short_rows_needs_no_declaration(content):
    assert len(index_rows(content)) == 2


def test_rows_before_damage_can_be_kept():
    assert index_rows(TEXT + "9,cut" + "\0" * 600, allow_damaged=True) == ROWS


def test_options_resolve_an_ambiguous_file():
    options = CsvOptions(delimiter=":", encoding="cp1252", has_header=False, has_quoting=False)
    assert index_rows(b'1:"caf\xe9"\n', csv=options) == [{"column_1": "1", "column_2": '"café"'}]
    expected_rows = [{"name": "a", "2020": "1"}]
    assert index_rows("name,2020\na,1\n", csv=CsvOptions(has_header=True)) == expected_rows


@pytest.mark.parametrize("options", [{"delimiter": "ab"}, {"encoding": "hex"}, {"has_header": 1}])
def test_invalid_option_is_named(options):
    with pytest.raises(ConfigurationError, match=f"{next(iter(options))} must"):
        CsvOptions(**options)


def test_csv_beside_another_format_needs_a_pattern():
    Path("data/state.json").write_text('{"count": 9}')
    assert index_rows(TEXT) == ROWS
    Path("data/b.json").write_bytes(encode_rows(json_rows := [{"id": 20}, {"id": 21}]))
    Path("data/_statistics.csv").write_text("id\n20\n")
    assert index_rows(TEXT) == json_rows
    assert index_rows(TEXT, pattern=["a.csv", "b.json"]) == ROWS + json_rows
