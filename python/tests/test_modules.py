"""Programs that import modules of their own."""

from pathlib import Path

from meshvm import Client
from meshvm.testing import Store

RATES_SOURCE = "shares = []\ndef split(count):\n    shares.append(6 // count)\n    return shares\n"


def test_modules_behave_alike_on_a_cluster_and_in_memory(client: Client, tmp_path: Path) -> None:
    (tmp_path / "tariffs").mkdir()
    (tmp_path / "tariffs" / "rates.py").write_text(RATES_SOURCE)
    program = tmp_path / "program.py"
    program.write_text("from tariffs.rates import split\ndef main(request):\n    return split(request)\n")
    requests = [0, 2, 3]
    results = client.run(program, [{"id": str(request), "input": request} for request in requests])
    cluster_results = sorted(results, key=lambda result: result.id)
    for failed, first, second in cluster_results, [Store().run(program, request) for request in requests]:
        assert (first.value, second.value) == ([3], [2])
        assert failed.error is not None
        assert failed.error["traceback"][1] == {"function": "split", "line": 3, "file": "tariffs/rates.py"}
