"""Every text that differs from a valid ISO 8601 text by one character, or is a prefix of one."""

from datetime import date, datetime, time


def list_variants(text: str) -> list[str]:
    return [text[:end] for end in range(len(text))] + [
        text[:index] + character + text[index + removed_count :]
        for index in range(len(text) + 1)
        for character in ("", *" 0:.,-+TZWé")
        for removed_count in (0, 1)
    ]


def parse_variants(temporal_type: type[date | time], texts: list[str]) -> None:
    for text in texts:
        for variant in list_variants(text):
            try:
                print(variant, "=", temporal_type.fromisoformat(variant))
            except ValueError:
                print(variant, "is invalid")


def test_datetimes() -> None:
    parse_variants(datetime, ["2025-03-31 23:15:00 +00:00", "2025-03-31 23:15:00.0000000 Z"])
    print(datetime.fromisoformat("2025-03-31 23:15:00.1234567 +02:00"))


def test_week_datetimes() -> None:
    parse_variants(datetime, ["2025-W14-1T10", "2025W141T1015"])


def test_dates() -> None:
    parse_variants(date, ["2025-03-31", "2025-W14-1", "2025W14"])


def test_times() -> None:
    parse_variants(time, ["23:15:10.00", "T231510+00", "23"])
