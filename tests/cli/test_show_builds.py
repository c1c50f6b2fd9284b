"""`show --row` and `show --file` in an index location with several builds."""

from exactstream import Loader, Source, build_index, remove_copies
from tests.support.jsonl_files import encode_rows, write_files
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress


def test_row_id_refers_to_the_selected_build(tmp_path, cli):
    def add_file(name):
        write_files(tmp_path / "data", {f"{name}.jsonl": encode_rows([{"name": name}] * 10)})
        return build_index(tmp_path / "data", index).fingerprint

    def show_name(*arguments):
        return cli.get_json("show", *arguments, "--row", 3)["row"]["name"]

    index, job = tmp_path / "index", ["--checkpoint-location", tmp_path / "job"]
    first_fingerprint = add_file("m")
    with Loader({"web": Source(index)}, global_batch_size=2, checkpoint_location=job[1]) as loader:
        next(loader)
        save_progress(loader).result()
    add_file("z")
    assert show_name(index) == "m"
    latest_fingerprint = add_file("a")
    assert latest_fingerprint in cli.get_error("show", index, "--row", 3)
    assert show_name(index, *job) == show_name("--source", "web", index, *job) == "m"
    assert show_name(index, "--fingerprint", first_fingerprint) == "m"
    assert show_name(index, "--fingerprint", latest_fingerprint) == "a"
    assert "source 'code'" in cli.get_error("show", "--source", "code", index, "--row", 3, *job)
    assert "no index with" in cli.get_error("show", index, "--row", 3, "--fingerprint", "0" * 32)


def test_filter_applies_to_a_named_source_and_an_unknown_name_is_refused(tmp_path, cli):
    command = ["show", "--row", 0, "--source", "web", create_corpus(tmp_path, 10)]
    assert cli.get_json(*command, "--filter", "operator:not_")["is_filtered"]
    for option in ("--source-filter", "--source-transform"):
        assert "named 'wbe'" in cli.get_error(*command, option, "wbe", "operator:not_")


def test_file_has_the_row_ids_of_the_selected_build(tmp_path, cli):
    def add_file(name, row_count):
        write_files(tmp_path / "data", {name: encode_rows([{name: i} for i in range(row_count)])})
        return build_index(tmp_path / "data", index, always_copy=True).fingerprint

    index = tmp_path / "index"
    old_fingerprint, fingerprint = add_file("m.jsonl", 10), add_file("a.jsonl", 7)
    remove_copies(index, row_ids=[8, 9], fingerprint=fingerprint)
    file = cli.get_json("show", index, "--file", tmp_path / "data/m.jsonl")
    assert (file["first_row_id"], file["row_count"], file["erased_row_count"]) == (7, 10, 2)
    old_build = ["--fingerprint", old_fingerprint]
    assert " 0:10 " in cli.get_text("show", index, "--file", "m.jsonl", *old_build)
    assert "'a.jsonl'" in cli.get_error("show", index, "--file", "a.jsonl", *old_build)
