"""Properties and case mappings of every character of the planes 0, 1 and 14, and of the numeric ideographs."""

import hashlib
import re

BLOCK_LENGTH = 0x1000
BLOCK_STARTS = [*range(0, 0x24000, BLOCK_LENGTH), 0x26000, 0x2F000, 0x31000, 0xE0000]


def list_characters(start: int) -> list[str]:
    return [chr(code) for code in range(start, start + BLOCK_LENGTH) if not 0xD800 <= code < 0xE000]


def compute_checksum(value: object) -> str:
    return hashlib.md5(str(value).encode()).hexdigest()[:6]


def test_properties() -> list[str]:
    predicates = [str.isalpha, str.isalnum, str.isdecimal, str.isdigit, str.isnumeric, str.isspace, str.isprintable]
    predicates += [str.islower, str.isupper, str.istitle, str.isidentifier]
    blocks = [list_characters(start) for start in BLOCK_STARTS]
    return [
        compute_checksum(["".join([item for item in block if predicate(item)]) for block in blocks])
        for predicate in predicates
    ]


def test_case_mappings() -> list[str]:
    text = " ".join([" ".join(list_characters(start)) for start in BLOCK_STARTS])
    return [
        compute_checksum(convert(text)) for convert in (str.lower, str.upper, str.title, str.swapcase, str.casefold)
    ]


def test_contextual_properties() -> list[str]:
    return [
        compute_checksum(
            [(("a" + item).isidentifier(), ("a" + item + "Σ").lower()[-1]) for item in list_characters(start)]
        )
        for start in BLOCK_STARTS
    ]


def test_digits_and_patterns() -> list[str]:
    text = "".join(["".join(list_characters(start)) for start in BLOCK_STARTS])
    matches = [re.findall(pattern, text) for pattern in (r"\w+", r"\s", r"(?i)[a-z]", r"(?i)[à-ž]", r"(?i)[α-ω]")]
    return [compute_checksum(value) for value in [*matches, [int(digit) for digit in re.findall(r"\d", text)]]]
