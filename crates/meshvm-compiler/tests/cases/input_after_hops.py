# request: {"text": "Parcel 17, zone B; 250 g and a note that is long enough", "name": "é😀ü", "rows": [[1, "a"], {"k": "v"}], "pad": "42"}
# request: {"text": "x", "name": "", "rows": [[2, "b"], {"k": "w"}], "pad": "not a number"}
import json
import re

from meshvm import get, hop, put


def main(request):
    text, name, rows = request["text"], request["name"], request["rows"]
    table = {text: 1, name: 2}
    seen = []
    hop("a")
    seen.append((len(text), len(name), text[3:9], name[1:], text[-1], text[::-1]))
    hop("a")
    seen.append((text + name, name * 2, f"{text:>70}", text.split(), text.upper(), ",".join([text, name])))
    hop("b")
    seen.append((text == name, text < name, "zone" in text, table[text[:]], sorted(table), re.findall("[0-9]+", text)))
    hop(text[:1])
    put(text[:6], [rows, name])
    print(text, rows[1]["k"])
    hop(text[:1])
    try:
        seen.append((get(text[:6]), json.dumps(rows), int(request["pad"])))
    except Exception as error:
        seen.append(str(error))
    hop("a")
    for _ in range(300):
        garbage = [text + "x"] * 100
    hop("b")
    return seen, garbage[0], request
