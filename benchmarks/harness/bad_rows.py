"""Which rows are bad: 5% of the rows in 4% of the corpus, 0.2% overall."""


def is_bad_row(uid):
    """`uid` is an integer or an array of them."""
    return (uid % 20 == 7) & (uid // 1000 % 25 == 3)


def reject_bad_row(row: dict) -> dict:
    if row["uid"] % 20 == 7 and is_bad_row(row["uid"]):
        raise ValueError(f"row {row['uid']} is rejected")
    return row


def is_good_row(row: dict) -> bool:
    return not (row["uid"] % 20 == 7 and is_bad_row(row["uid"]))


def create_row_filter():
    return reject_bad_row
