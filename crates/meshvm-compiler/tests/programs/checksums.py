"""Compute a CRC-32 of each manifest and a check digit for each tracking number."""
# request: ["manifest/0", "manifest/3", "manifest/9"]

from meshvm import hop, put_many, scan


def build_table(polynomial: int = 0xEDB88320) -> list[int]:
    table = []
    for value in range(256):
        for _ in range(8):
            value = (value >> 1) ^ polynomial if value & 1 else value >> 1
        table.append(value)
    return table


TABLE = build_table()


def compute_crc(data: bytes, crc: int = 0) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc = TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def compute_check_digit(tracking: str) -> int:
    digits = [int(character) for character in tracking if character.isdigit()][::-1]
    return -(sum(digits[1::2]) + sum(sum(divmod(2 * digit, 10)) for digit in digits[::2])) % 10


def main(request: list[str]) -> dict[str, str]:
    checksums = {}
    for manifest in request:
        hop(manifest)
        crc, parcels = 0, scan("parcel/")
        for key, parcel in parcels:
            crc = compute_crc(f"{key}={sorted(parcel.items())}".encode(), crc=crc)
        put_many({key: parcel | {"check_digit": compute_check_digit(parcel["tracking"])} for key, parcel in parcels})
        checksums[manifest] = crc.to_bytes(4, "big").hex()
    return checksums
