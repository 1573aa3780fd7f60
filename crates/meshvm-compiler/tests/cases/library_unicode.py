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


def test_positions_in_long_texts() -> list[object]:
    texts = ["".join(f"{index}é€😀;"[index % 3 :] for index in range(count)) for count in range(20, 130, 9)]
    texts += ["é" * 128, "a" * 255 + "é"]
    return [
        (len(text), text[position % len(text)], text[position : position + 3], text.find(";", position, -position))
        for position in range(0, 700, 7)
        for text in texts
    ]


def test_line_ends_and_whitespace() -> list[object]:
    texts = [f"{chr(code)}a{chr(code)}\n{chr(code)}" for code in [*range(0x100), *range(0x2000, 0x2060), 0x1680, 0x3000]]
    return [(text.splitlines(), text.strip(), text.encode().splitlines(True), text.encode().rstrip()) for text in texts]
