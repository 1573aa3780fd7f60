"""Print random calls of the standard library for each seed of the range FIRST..END, as JSON cases.

In a template, <kind> is replaced by a random expression of that kind. Many calls are invalid on purpose.
"""

import json
import random
import re
import struct
import sys
from collections.abc import Callable

CALLS_PER_SEED = 20
HEADER = """\
import hashlib, json, math, re
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal

def describe(found):
    return found and (found, found.groups(), found.groupdict(), found.span(found.re.groups), found.lastindex)

def main(request):
"""

CALLS = """
    <str>.<search>(<sub>) ; <str>.<search>(<sub>, <index>) ; <str>.<search>(<sub>, <index>, <index>)
    b<ascii>.<search>(<bytes>, <index>, <index>) ; <bytes>.<search>(97) ; <str>.endswith((<sub>, <sub>))
    <str>.<divide>(<sub>) ; <bytes>.<divide>(<bytes>) ; <str>.split(<sub>, <small>) ; <str>.rsplit(<sub>, <small>)
    <text>.split(None, <small>) ; <text>.rsplit(maxsplit=<small>) ; <text>.splitlines(True) ; <text>.<nullary>()
    <text>.<nullary>() ; <str>.<str_nullary>() ; <str>.replace(<sub>, <sub>, <small>) ; <text>.replace(<text>, <text>)
    <text>.<justify>(<small>) ; <str>.<justify>(<small>, <sub>) ; <sub>.join([<str>, <str>]) ; <text>.join(<text>)
    <str>.translate(str.maketrans(<sub>, <sub>, <sub>)) ; <str>.translate(str.maketrans({'a': <any>, 98: None}))
    <bytes>.translate(bytes.maketrans(b'ab', b'ba'), <bytes>) ; <str>.encode(<codec>) ; <bytes>.decode(<codec>)
    <bytes>.hex(':', <small>) ; bytes.fromhex(<numeral>) ; bytes(<small>) ; bytes([<small>]) ; str(<bytes>, <codec>)
    ord(<sub>) ; chr(<small> * 1000) ; repr(<any>) ; ascii(<any>) ; str(<any>) ; str(KeyError(<any>))
    format(<int>, <specification>) ; format(<float>, <specification>) ; format(<float>, <specification>)
    format(<any>, <specification>) ; format(<str>, <specification>) ; <percent> % <number> ; <percent> % (<any>,)
    <percent> % <float> ; (<percent> + <percent>) % (<small>, <any>) ; <percent>.encode('ascii', 'replace') % <any>
    <percent> % {'k': <any>} ; <template>.format(<any>, <small>, k=[<any>]) ; <template>.format_map({'k': <any>})
    int(<numeral>) ; int(<numeral>, <base>) ; float(<numeral>) ; int(<any>) ; float(<any>) ; float(repr(<float>))
    <number> <operator> <number> ; <int> / <int> ; <small> ** <small> ; <int> << <small> ; divmod(<number>, <number>)
    round(<number>) ; round(<number>, <small>) ; round(<float>, <small>) ; pow(<int>, <int>, <int>) ; abs(<any>)
    (hex(<int>), oct(<int>), bin(<int>)) ; <int>.bit_length() ; <int>.to_bytes(<small>, 'little', signed=<bool>)
    int.from_bytes(<bytes>, signed=<bool>) ; <float>.hex() ; <float>.as_integer_ratio() ; <float>.is_integer()
    math.<exact>(<number>) ; '%.11g' % math.<transcendental>(<number>) ; math.<exact_binary>(<number>, <number>)
    '%.11g' % math.<transcendental_binary>(<number>, <number>) ; '%.11g' % <float> ** <number>
    math.fsum([<float>, <float>, <float>, <float>]) ; math.hypot(<float>, <float>) ; math.ldexp(<float>, <int>)
    math.<counting>(<small> * 3, <small>) ; math.gcd(<int>, <int>) ; math.isqrt(<int>) ; math.factorial(<small>)
    math.prod([<number>, <number>]) ; math.isclose(<float>, <float>, rel_tol=<float>)
    math.dist((<float>, 1), (2, <float>))
    json.loads(<json>, parse_float=Decimal) ; json.loads(json.dumps(<data>), parse_float=Decimal)
    json.loads(<json>) ; json.loads(json.dumps(<data>)) ; json.dumps(<any>, default=str)
    json.dumps(<data>, indent=<index>, sort_keys=<bool>, ensure_ascii=<bool>)
    json.dumps({<scalar>: <data>, <scalar>: 1}, separators=(',', ':'), sort_keys=<bool>, allow_nan=<bool>)
    hashlib.<hash>(<text>).hexdigest() ; hashlib.<hash>(<bytes> * 40).digest()
    describe(re.<anchor>(<pattern>, <subject>, <flags>)) ; describe(re.search(<pattern>, <subject>, <flags>))
    re.findall(<pattern>, <subject>, <flags>) ; re.split(<pattern>, <subject>, <small>) ; re.escape(<str>)
    [describe(found) for found in re.finditer(<pattern>, <subject>, <flags>)] ; re.compile(<garbled_pattern>, <flags>)
    re.findall(<garbled_pattern>, <subject>) ; re.subn(<pattern>, <replacement>, <subject>)
    re.compile(<pattern>).sub(lambda found: found[0].upper(), <subject>) ; re.findall(<pattern>, <subject>)
    describe(re.compile(<pattern>, <flags>).<anchor>(<subject>, 1, 6))
    <decimal> <operator> <decimal> ; <decimal> <operator> <decimal> ; <int> <operator> <decimal> ; Decimal(<numeral>)
    <decimal> <relation> <any> ; <decimal> <relation> <decimal> ; Decimal(<float>) ; <decimal> ** <small>
    <decimal>.quantize(<decimal>, <rounding>) ; <decimal>.to_integral_value(<rounding>) ; round(<decimal>, <small>)
    <conversion>(<decimal>) ; <decimal>.<decimal_nullary>() ; divmod(<decimal>, <decimal>) ; <decimal>.scaleb(<small>)
    format(<decimal>, <money_specification>) ; len({<decimal>, <decimal>, <number>, Decimal(1), 1, 1.0})
    <decimal>.max(<decimal>) ; '%.2f %d' % (<decimal>, <decimal>) ; <decimal> ** Decimal('0.25')
    <temporal> <operator> <temporal> ; <temporal> <relation> <temporal> ; <moment> + <delta> ; <moment> - <delta>
    <datetime> - <datetime> ; <delta> <operator> <delta> ; <delta> <operator> <number> ; <delta>.total_seconds()
    (str(<temporal>), bool(<temporal>), len({<temporal>, <temporal>})) ; (abs(<delta>), -<delta>, <delta>.seconds)
    <moment>.strftime(<directives>) ; format(<temporal>, <directives>) ; <moment>.replace(month=<small>, day=30)
    [(tuple(day.isocalendar()), day.weekday(), day.toordinal(), day.isoformat()) for day in [<moment>]]
    <datetime>.isoformat(' ', <timespec>) ; datetime.fromisoformat(<iso>) ; date.fromisoformat(<iso>)
    datetime.fromisoformat(str(<datetime>)) ; time.fromisoformat(<iso>[11:]) ; datetime.combine(<moment>, <time>)
    date.fromisocalendar(2020 + <small>, 50 + <small>, <small>) ; datetime.fromtimestamp(<float> * 1000, <zone>)
    <datetime>.replace(tzinfo=<zone>).astimezone(<zone>) ; <datetime>.replace(tzinfo=<zone>).timestamp()
    [datetime.strptime(<datetime>.strftime(layout), layout) for layout in [<layout>]]
    datetime.strptime(<iso>, '%Y-%m-%dT%H:%M:%S%z') ; (<datetime>.utcoffset(), <datetime>.tzinfo, <datetime>.timetz())
"""

CHOICES = {
    "call": CALLS,
    "search": "find ; rfind ; index ; rindex ; count ; startswith ; endswith",
    "divide": "split ; rsplit ; partition ; rpartition ; strip ; lstrip ; rstrip ; removeprefix ; removesuffix",
    "nullary": """
        lower ; upper ; title ; capitalize ; swapcase ; isalnum ; isalpha ; isdigit ; isspace ; islower ; isupper
        istitle ; isascii ; strip ; lstrip ; rstrip ; split ; splitlines ; expandtabs
    """,
    "str_nullary": "casefold ; isdecimal ; isnumeric ; isprintable ; isidentifier",
    "justify": "ljust ; rjust ; center ; center ; zfill ; expandtabs",
    "codec": "'utf-8' ; 'ascii' ; 'Latin_1' ; 'utf8', 'replace' ; 'ascii', 'ignore' ; 'ascii', 'backslashreplace'",
    "base": "0 ; 0 ; 2 ; 8 ; 16 ; 36 ; 1",
    "bool": "True ; False",
    "index": "None ; <small> ; <small>",
    "text": "<str> ; <str> ; <bytes>",
    "number": "<int> ; <float> ; <float> ; <small> ; <bool>",
    "scalar": "<number> ; <str> ; None",
    "data": "<scalar> ; <scalar> ; [] ; {} ; [<data>, <scalar>] ; {<str>: <data>, 'b': (<scalar>,)}",
    "any": """
        <number> ; <number> ; <text> ; <text> ; <data> ; <decimal> ; <temporal> ; {<small>} ; frozenset()
        range(<small>) ; ValueError(<scalar>) ; {1: <scalar>}.items() ; int
    """,
    "operator": "+ ; - ; * ; / ; // ; %",
    "relation": "== ; != ; < ; >=",
    "exact": "sqrt ; fabs ; floor ; ceil ; trunc ; modf ; frexp ; ulp ; degrees ; radians ; isinf ; isfinite",
    "exact_binary": "fmod ; remainder ; nextafter",
    "transcendental": """
        exp ; exp2 ; expm1 ; log ; log2 ; log10 ; log1p ; sin ; cos ; tan ; asin ; acos ; atan ; sinh ; cosh ; tanh
        asinh ; acosh ; atanh ; erf ; erfc ; cbrt
    """,
    "transcendental_binary": "pow ; log ; atan2",
    "counting": "comb ; perm ; gcd ; lcm",
    "hash": "md5 ; sha1 ; sha256 ; sha512",
    "anchor": "search ; match ; fullmatch",
    "flags": "0 ; 0 ; 0 ; re.I ; re.M ; re.S | re.X ; re.A | re.I",
    "rounding": """
        None ; 'ROUND_UP' ; 'ROUND_DOWN' ; 'ROUND_CEILING' ; 'ROUND_FLOOR' ; 'ROUND_HALF_UP' ; 'ROUND_HALF_DOWN'
        'ROUND_05UP' ; 'UP'
    """,
    "conversion": "int ; float ; round ; abs ; - ; + ; bool ; str ; math.floor ; math.ceil ; math.isnan",
    "decimal_nullary": """
        normalize ; sqrt ; ln ; log10 ; exp ; copy_abs ; copy_negate ; adjusted ; is_zero ; is_signed ; is_nan
    """,
    "temporal": "<date> ; <datetime> ; <datetime> ; <time> ; <delta> ; <zone>",
    "moment": "<date> ; <datetime>",
    "zone": "timezone.utc ; timezone(timedelta(hours=<small>)) ; timezone(timedelta(seconds=<small> * 1999))",
    "time": "time(<small> % 24, 5) ; time(3, 0, <small> % 60, 1000, <zone>) ; time.max",
    "datetime": "datetime.combine(<date>, <time>) ; datetime.combine(<date>, time()) ; datetime(2024, 2, 29, <small>)",
    "delta": """
        timedelta(<small>) ; timedelta(hours=<float>) ; timedelta(<small>, <small>, <small> / 2, weeks=<small> / 3)
        timedelta(microseconds=<int>) ; timedelta(minutes=<small>, milliseconds=<small> / 2000) ; timedelta.max
    """,
    "timespec": "'auto' ; 'hours' ; 'minutes' ; 'seconds' ; 'milliseconds' ; 'microseconds' ; 'days'",
    "layout": """
        '%Y-%m-%d %H:%M:%S.%f%z' ; '%d/%m/%y %I:%M %p' ; '%a, %d %b %Y' ; '%A %B %d (%Y)' ; '%Y%j' ; '%Y%m%d%H%M%S'
        '%m.%d %%' ; '%H:%M %Z'
    """,
}
CHOICE_LISTS = {kind: re.split(r" ; |\n +", text.strip()) for kind, text in CHOICES.items()}

# A literal is a concatenation of one option from each group. Groups are separated by a space and options by `|`.
# An underscore stands for a space, and a tilde for an underscore.
SEQUENCES = {
    "specification": "||||<|>|^|=|*^|0=|é> |||+|-|_ |||||||z ||||# |||0 ||1|7|12 ||||,|~ ||.0|.1|.3|.17 "
    "|||d|d|x|X|b|o|c|n|e|E|f|f|F|g|g|G|%|s|q",
    "money_specification": "||||<|^|=|*> |||+|_ |||||z |||0 |7|15 |, |.0|.2|.5 f|f|f|%|F",
    "percent": "||a|%% % ||||||||(k) |||-|+|_|#|0|-0|+#0 ||1|9|* ||.|.0|.3|.20 d|i|x|X|o|e|f|F|g|G|s|s|r|a|c|b|y| |é",
    "template": "|a|{{|}}|{} { ||0|1|k|k[0]|2|0[0]|k[ ||||!r|!s|!a|!x|! |||:|:>6|:{1}|:*^{}|:.2 }|}|}|}|}|}| |||{}|}",
    "numeral": "|||_|\u2003 ||-|+ |||||0x|0b|0O|0|~ 0|1|12|1~0|1~~0|ff|٣٤|9223372036854775807|inf|NaN|Infinity|.5| "
    "|||||.|.25|e3|E-2|e|~ |||\n|x",
    "iso": "2024-02-29|2024-02-29|20231231|2023-02-29|2020-W53-7|2021W011|2024-1-1|0000-01-01 T|T|_ "
    "10|10:30|10:30:15|10:30:15|103015|10:30:15.5|10:30:15,1234567|24:00|1:30 |||Z|+05:30|-0800|+01|+24:00|-00:00:30",
    "directives": "|a %Y|%m|%d|%H|%I|%M|%S|%f|%z|%Z|%j|%a|%A|%b|%B|%p|%y|%G|%V|%u|%U|%W|%w|%% |-|é "
    "%F|%T|%c|%x|%X|%D|%R|%e|%-d|%-m|%-H|%-I|%-j|",
}
# A literal is a concatenation of up to the given number of random options.
REPETITIONS = {
    "str": (7, "a|a|b|ab|A|Z|1|_|_|\t|\n|\r\n|-|,|'|\"|\\|é|ß|Σ|ǆ|İ|٣|²|😀|\x1c|\x85|\u2028|\x00|\x7f|~"),
    "ascii": (6, "a|a|b|A|1|_|\n|-"),
    "sub": (2, "a|a|b|_|é|-|😀"),
    "subject": (8, "a|a|a|b|b|ab|c|A|B|1|23|_|\n|-|~|é|É|٣|İ"),
    "replacement": (3, r"x|\1|\2|\g<0>|\g<n>|\g<1>|\n|\\|\-|\0|\101|\q|é"),
    "json": (6, r'[|]|{|}|,|:|_|"a"|"a":|"|1|-|0|1.5|e3|.|true|nul|NaN|-Infinity|"\u00e9\n"|"\x"|"\u12"|"é"|[1,2]|{}'),
    "garbled_pattern": (5, r"a|b|(|)|[|]|^|-|*|+|?|{|}|2|,|\|\d|\x4|\0|\b|(?:|(?i)|(?P<n>|(?#|(?s-i:|.|$|_|#|&&|\<"),
}
PATTERN_ATOMS = r"a a b b c A é . \d \w \W \s \S [ab] [^a] [a-c1] [^\W\d] [\w-] []a] \n \- i [h-j]".split()
QUANTIFIERS = ["", "", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,2}", "{,2}?", "{2,}"]
SPECIAL_FLOATS = "0.0 -0.0 0.5 1.0 -1.0 2.5 2.675 1e15 1e16 1e22 1e-4 1e-5 5e-324 1.7e308 math.inf -math.inf math.nan"
SPECIAL_DECIMALS = "0 -0.00 1 0.01 1E+2 0.5 2.5 -2.675 1E-9 9999999999999999999999999999.5 9E+99 NaN -Infinity"


def decode_spaces(text: str) -> str:
    return text.replace("_", " ").replace("~", "_")


def generate_pattern(rng: random.Random, depth: int) -> str:
    def generate_item() -> str:
        draw = rng.random()
        if draw < 0.15:
            return rng.choice(["^", "$", r"\b", r"\B", r"\A", r"\Z"])
        if draw < 0.45 and depth > 0:
            opening = rng.choice(["(", "(", "(", "(?:", "(?:", "(?P<n>", "(?i:"])
            return f"{opening}{generate_pattern(rng, depth - 1)}){rng.choice(['', '', '?', rng.choice(QUANTIFIERS)])}"
        return rng.choice(PATTERN_ATOMS) + rng.choice(QUANTIFIERS)

    branch_count = rng.choice([1, 1, 2, 3])
    return "|".join(
        "".join(generate_item() for _ in range(rng.choice([0, 1, 1, 2, 2, 3]))) for _ in range(branch_count)
    )


def generate_float(rng: random.Random) -> str:
    from_bits = struct.unpack("d", struct.pack("Q", rng.getrandbits(63) % (0x7FF << 52)))[0]
    magnitudes = [from_bits, rng.random(), rng.randint(0, 99999) / 1000, rng.random() * 10 ** rng.randint(-7, 18)]
    return rng.choice([rng.choice(SPECIAL_FLOATS.split()), *(repr(x * rng.choice([1, 1, -1])) for x in magnitudes)])


def generate_decimal(rng: random.Random) -> str:
    long_number = f"{rng.getrandbits(rng.randint(1, 110))}E{rng.randint(-35, 5)}"
    amount = f"{rng.randint(-999, 9999)}.{rng.randint(0, 999)}"
    return f"Decimal({rng.choice([rng.choice(SPECIAL_DECIMALS.split()), long_number, amount])!r})"


GENERATORS: dict[str, Callable[[random.Random], str]] = {
    "small": lambda rng: f"({rng.randint(-4, 9)})",
    "int": lambda rng: f"({rng.getrandbits(rng.choice([1, 7, 8, 16, 33, 55, 63])) * rng.choice([1, -1])})",
    "float": lambda rng: f"({generate_float(rng)})",
    "bytes": lambda rng: repr(bytes(rng.choices(b"aaabZ1 \t\n\x1c'\xc3\xa9\xe2\x82\xff", k=rng.randint(0, 5)))),
    "pattern": lambda rng: repr(generate_pattern(rng, 2)),
    "decimal": generate_decimal,
    "date": lambda rng: (
        f"date.fromordinal({rng.choice([1, 3652059, rng.randint(1, 3652059), rng.randint(730000, 740000)])})"
    ),
}


def generate_expression(rng: random.Random, kind: str) -> str:
    if kind in GENERATORS:
        return GENERATORS[kind](rng)
    if kind in SEQUENCES:
        return repr(decode_spaces("".join(rng.choice(group.split("|")) for group in SEQUENCES[kind].split(" "))))
    if kind in REPETITIONS:
        count_max, options = REPETITIONS[kind]
        return repr(decode_spaces("".join(rng.choices(options.split("|"), k=rng.randint(0, count_max)))))
    return re.sub(r"<([a-z_]+)>", lambda match: generate_expression(rng, match[1]), rng.choice(CHOICE_LISTS[kind]))


def main() -> None:
    for seed in range(*map(int, sys.argv[1].split(".."))):
        rng = random.Random(seed)
        for _ in range(CALLS_PER_SEED):
            call = generate_expression(rng, "call")
            source = f"{HEADER}    return repr(({call}))\n"
            print(json.dumps({"name": f"seed {seed}: {call}", "source": source, "request": "null"}))


if __name__ == "__main__":
    main()
