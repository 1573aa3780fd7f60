"""The dashboard in headless Chromium, which must be on PATH."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster, find_executable, mark_open_bug, wait_until
from playwright.sync_api import Locator, Page, Route, expect, sync_playwright

from meshvm import Client

MARKUP = "<img src=x onerror=alert(1)>&/#?"
SOURCE = """
from meshvm import hop, put

def main(partition):
    hop(partition)
    while partition == "endless":
        pass
    while partition.startswith("hot"):
        hop(partition)
    put("key", 1)
    if "<" in partition:
        raise ValueError(partition)
    if partition.startswith("missing"):
        return {}[partition]
    return [partition, 2**63 - 1]
"""
LOCK_SOURCE = """
from meshvm import atomic, get, hop, put

@atomic
def main(role):
    hop("locked")
    put("key", get("key"))
    while role == "holder":
        hop("elsewhere")
"""
UNLIMITED_BUDGETS: dict[str, Any] = {"gas": 10**15, "max_hops": 4 * 10**9}
TIMEOUT_MS = 120_000
LIST_CLIPPED_ELEMENTS = """() => [...document.querySelectorAll("html, main *:not(input, svg *)")]
    .filter((element) => element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 1
        || element.matches("#shards, #shard-panel") && element.scrollHeight > element.clientHeight)
    .map((element) => element.outerHTML.slice(0, 100))"""


@pytest.fixture
def page() -> Iterator[Page]:
    executable = shutil.which("chromium") or shutil.which("google-chrome")
    if executable is None:
        pytest.skip("neither chromium nor google-chrome is on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=executable) as browser:
        # A secured test cluster has its own certificate authority.
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1280, "height": 800})
        page.set_default_timeout(TIMEOUT_MS)
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(str(error)))
        yield page
        assert errors == []
        assert page.locator("img").count() == 0


@pytest.fixture
def program(tmp_path: Path) -> Path:
    path = tmp_path / "program.py"
    path.write_text(SOURCE)
    return path


def create_inputs(ids: Iterable[object]) -> list[dict[str, str]]:
    return [{"id": str(program_id), "input": str(program_id)} for program_id in ids]


def find_job_row(page: Page, job_id: str) -> Locator:
    link = page.locator("td:first-child").get_by_role("link", name=job_id, exact=True)
    return page.locator("#jobs tr").filter(has=link)


def expect_job_row(page: Page, job_id: str, state: str, progress: str, status_counts: list[str]) -> None:
    row = find_job_row(page, job_id)
    expect(row.locator(".counts a")).to_have_text(status_counts)
    expect(row.locator("td:nth-child(2), td:nth-child(4)")).to_have_text([state, progress])


def wait_for_responses(page: Page, path: str, response_count: int) -> None:
    for _ in range(response_count):
        page.wait_for_event("requestfinished", lambda request: path in request.url)


def test_dashboard_shows_feeds_while_they_exist(page: Page, start_cluster: StartCluster) -> None:
    address = start_cluster()[0]["address"]
    client = Client(address)
    page.goto(f"http://{address}/")
    client.create_feed("billing", retention="3h")
    client.import_records([{"partition": "p", "key": "k", "value": 1}])
    expect(page.locator("#feeds td")).to_have_text(["billing", re.compile(r"^[1-9]\d* B"), re.compile(" s$"), "3.0 h"])
    client.delete_feed("billing")
    expect(page.locator("#feed-panel")).to_be_hidden()


def test_dashboard_follows_jobs_traces_and_nodes(page: Page, start_cluster: StartCluster, program: Path) -> None:
    nodes = start_cluster()
    client, origin = Client(nodes[0]["address"]), f"http://{nodes[0]['address']}/"
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(origin)
    expect(page.locator("#health")).to_contain_text("Healthy: 3 of 3 nodes")
    expect(page.locator("#shards li")).to_have_count(13)
    expect(page.locator("#totals")).to_contain_text("Ghost bytes0 B")

    job = client.launch(program, create_inputs(["plain", "endless", MARKUP]), job_id=MARKUP, gas=10**15)
    expect_job_row(page, MARKUP, "running", "2 of 3", ["1 completed", "1 failed"])
    page.get_by_role("link", name=MARKUP).click()
    expect(page.get_by_label("Job")).to_have_value(MARKUP)
    expect(page.locator("summary")).to_have_text(["1 failed: ValueError in main, line 12", "1 completed"])
    for program_id, summary in [
        ("missing", 'has no program "missing"'),
        ("endless", "the stop is executing"),
        (MARKUP, f"ValueError: {MARKUP}"),
    ]:
        page.get_by_label("Program").fill(program_id)
        page.get_by_role("button", name="Show").click()
        expect(page.locator("#trace-summary")).to_contain_text(summary)
    expect(page.locator("#trace td:nth-child(2)")).to_have_text(["(launch)", MARKUP])
    job.cancel()
    expect_job_row(page, MARKUP, "cancelled", "3 of 3", ["1 completed", "1 failed", "1 cancelled"])

    for node, state in [(nodes[2], "Degraded: 2 of 3"), (nodes[1], "Stalled: 1 of 3"), (nodes[0], "Not updated")]:
        os.kill(node["pid"], signal.SIGKILL)
        expect(page.locator("#health")).to_contain_text(state)
    expect(page.locator("#nodes .bad")).to_have_text(["unreachable"] * 2)
    expect_job_row(page, MARKUP, "unavailable", "3 of 3", ["1 completed", "1 failed", "1 cancelled"])
    assert all(url.startswith(origin) for url in urls)


def test_failed_count_opens_errors_tracebacks_and_traces(page: Page, address: str, program: Path) -> None:
    ids = [*range(120), "<a", "<b", MARKUP, "missing-1", "missing-2"]
    job = Client(address).launch(program, create_inputs(ids), job_id="failures")
    page.goto(f"http://{address}/")
    expect_job_row(page, "failures", "failed", "125 of 125", ["120 completed", "5 failed"])
    page.get_by_role("link", name="5 failed").click()
    groups = page.locator("details[open]")
    expect(groups.locator("summary")).to_have_text(
        ["3 failed: ValueError in main, line 12", "2 failed: KeyError in main, line 14"]
    )
    expect(groups.first).to_be_in_viewport()
    expect(groups.locator("a")).to_have_text(["<a", "<b", MARKUP, "missing-1", "missing-2"])
    expect(groups.first.locator("pre")).to_contain_text(
        'File "program.py", line 12, in main raise ValueError(partition) ValueError: <a'
    )
    page.get_by_role("link", name="missing-2").click()
    expect(page.locator("#trace td:nth-child(2)")).to_have_text(["(launch)", "missing-2"])
    expect(page.locator("#trace")).to_be_in_viewport()

    page.locator("#job").get_by_role("link", name="120 completed").click()
    expect(groups.locator("td.code")).to_have_text([f'["{index}",{2**63 - 1}]' for index in range(100)])
    expect(groups).to_contain_text("20 more: see meshvm job results")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download results").click()
    lines = download.value.path().read_text().splitlines()
    assert sorted(json.loads(line)["id"] for line in lines) == sorted(map(str, ids))

    program.write_text(SOURCE.replace("{}[partition]", "0"))
    list(job.retry(program, repeat_writes=True))
    expect(page.locator("summary")).to_have_text(["3 failed: ValueError in main, line 12", "122 completed"])


def test_priority_and_pause_are_shown(page: Page, address: str, program: Path) -> None:
    job = Client(address).launch(program, create_inputs(["endless"]), job_id="urgent", priority="high", gas=10**15)
    job.pause()
    page.goto(f"http://{address}/#job=urgent")
    expect(page.locator("#jobs tr", has_text="urgent (high priority)")).to_contain_text("paused")
    expect(page.locator("#job-status")).to_contain_text("open, paused")
    expect(page.locator("#job-status")).to_contain_text("Priorityhigh")
    job.delete()


def test_errors_beyond_100_groups_are_counted(page: Page, address: str, program: Path) -> None:
    program.write_text("def main(text):\n" + "".join(f"    assert text != '{index}'\n" for index in range(103)))
    Client(address).launch(program, create_inputs(range(103)), job_id="diverse")
    page.goto(f"http://{address}/#job=diverse")
    expect(page.locator("#job-results > p")).to_contain_text("3 programs with other errors")
    expect(page.locator("details")).to_have_count(100)


def test_every_job_is_on_a_page_and_running_jobs_on_all(page: Page, start_cluster: StartCluster, program: Path) -> None:
    address = start_cluster()[0]["address"]
    client = Client(address)
    oldest_job = client.launch(program, create_inputs([f"hot{MARKUP}"]), job_id="oldest", **UNLIMITED_BUDGETS)
    job_ids = [f"job-{index:02}" for index in range(55)]
    for job_id in reversed(job_ids):
        client.launch(program, create_inputs([job_id]), job_id=job_id)
    page.goto(f"http://{address}/")
    id_cells = page.locator("#jobs td:first-child")
    expect(id_cells).to_have_text(["oldest", *job_ids[:50]])
    page.get_by_role("button", name="Older").click()
    expect(id_cells).to_have_text([*job_ids[50:], "oldest"])
    page.get_by_role("button", name="Newer").click()
    expect(id_cells).to_have_count(51)
    page.get_by_label("Id prefix").fill("job-5")
    expect(id_cells).to_have_text(["oldest", *job_ids[50:]])
    page.get_by_label("Outcome").select_option("failed")
    expect(id_cells).to_have_text(["oldest"])

    hottest_cells = page.locator("#partitions tbody tr").first.locator("td:nth-child(1), td:nth-child(4)")
    expect(hottest_cells).to_have_text([f"hot{MARKUP}", re.compile(r"^([5-9]\d|100)\.\d%$")])
    oldest_job.cancel()


def test_progress_is_relative_to_the_planned_count(page: Page, address: str, program: Path, tmp_path: Path) -> None:
    inputs = tmp_path / "inputs.jsonl"
    inputs.write_text("\n".join(map(json.dumps, create_inputs(range(5000)))))
    options = [f"--address={address}", f"--inputs={inputs}", "--job-id=paced", "--rate=10"]
    page.goto(f"http://{address}/")
    row = find_job_row(page, "paced")
    with subprocess.Popen([find_executable(), "run", program, *options], stdout=subprocess.DEVNULL) as process:
        try:
            cells = row.locator("td:nth-child(2), td:nth-child(4)")
            expect(cells).to_have_text(["running", re.compile(r"^[1-9]\d+ of 5,000$")])
            text, width = row.evaluate("row => [row.cells[3].textContent, row.querySelector('.bar .good').style.width]")
        finally:
            process.kill()
    assert float(width.removesuffix("%")) == pytest.approx(100 * int(text.split()[0]) / 5000)
    expect(row).to_contain_text("interrupted")
    Client(address).get_job("paced").delete()


def test_extended_and_blocked_jobs_match_their_status(page: Page, address: str, program: Path) -> None:
    client = Client(address)
    page.goto(f"http://{address}/#job=extended")
    for ids, total in [(range(3), 3), (range(3, 6), 6)]:
        client.launch(program, create_inputs(ids), job_id="extended")
        expect_job_row(page, "extended", "completed", f"{total} of {total}", [f"{total} completed"])
        expect(page.locator("summary")).to_have_text(f"{total} completed")

    program.write_text(LOCK_SOURCE)
    holder = client.launch(program, create_inputs(["holder"]), job_id="holder", **UNLIMITED_BUDGETS)
    wait_until(lambda: len(holder.trace_program("holder")["stops"]) >= 3)
    # A plain program waits for any holder, whatever its priority.
    program.write_text(LOCK_SOURCE.replace("@atomic", ""))
    client.launch(program, create_inputs(["waiter"]), job_id="waiter")
    reason = '1 waiting for key "key" of partition "locked", locked by job holder'
    expect(find_job_row(page, "waiter")).to_contain_text(reason)
    page.get_by_role("link", name="waiter").click()
    expect(page.locator("#job-status")).to_contain_text(reason)
    holder.cancel()
    expect_job_row(page, "holder", "cancelled", "1 of 1", ["1 cancelled"])
    expect_job_row(page, "waiter", "completed", "1 of 1", ["1 completed"])
    expect(page.locator("main")).not_to_contain_text("waiting for")


def test_rows_stay_through_an_outage_and_a_recovery(page: Page, start_cluster: StartCluster, program: Path) -> None:
    nodes = start_cluster(node_count=4)
    address = nodes[0]["address"]
    Client(address).launch(program, create_inputs(["endless"]), job_id="unfinished", **UNLIMITED_BUDGETS)
    Client(address).launch(program, create_inputs(["plain"]), job_id="finished")
    page.goto(f"http://{address}/#job=unfinished&program=endless")
    expect_job_row(page, "unfinished", "running", "0 of 1", [])
    expect_job_row(page, "finished", "completed", "1 of 1", ["1 completed"])

    for node in nodes[2:]:
        os.kill(node["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_contain_text("Stalled: 2 of 4")
    expect(page.locator("#leaderless-shards")).to_contain_text("No leader: ")
    expect_job_row(page, "unfinished", "unavailable", "0 of 1", [])
    # The job list waits 15 s for the shards, and the health must not wait with it.
    urls: list[str] = []
    page.on("requestfinished", lambda request: urls.append(request.url))
    page.wait_for_event("requestfinished", lambda request: request.url.endswith("/v1/jobs?limit=50"))
    assert sum(url.endswith("/v1/overview") for url in urls) >= 3
    expect(page.locator("#jobs-note")).to_contain_text("last known counts")
    expect_job_row(page, "unfinished", "unavailable", "0 of 1", [])
    expect_job_row(page, "finished", "completed", "1 of 1", ["1 completed"])

    for node in nodes[2:]:
        shutil.rmtree(node["data_dir"])
    cluster_command = [find_executable(), "cluster"]
    # This starts the two nodes, and then fails because their shards are lost.
    data_directory = Path(nodes[0]["data_dir"]).parent
    subprocess.run([*cluster_command, "up", f"--data-dir={data_directory}", "--timeout=1"], check=False)
    recover_command = [*cluster_command, "recover", "--accept-data-loss", f"--address={address}"]
    wait_until(lambda: subprocess.run(recover_command, check=False).returncode == 0)
    expect_job_row(page, "unfinished", "abandoned", "0 of 1", ["1 unknown"])
    expect(page.locator("#job-status")).to_contain_text("1 program abandoned by meshvm cluster recover")


def test_figures_are_marked_stale_within_3_s_of_a_pause(page: Page, start_cluster: StartCluster) -> None:
    node = start_cluster()[0]
    page.clock.install(time=0)
    page.goto(f"http://{node['address']}/")
    expect(page.locator("#health")).to_contain_text("Healthy")
    # With its clock paused, the reloaded page sends one request, so none is in flight when the node is paused.
    page.clock.pause_at(3600)
    page.reload()
    expect(page.locator("#health")).to_contain_text("Healthy")
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        page.clock.run_for(3000)
        expect(page.locator("#health")).to_contain_text("Not updated: no response since")
        expect(page.locator("#totals")).to_have_css("opacity", "0.5")
    finally:
        os.kill(node["pid"], signal.SIGCONT)
    page.clock.resume()
    expect(page.locator("#health")).to_contain_text("Healthy")
    expect(page.locator("#totals")).to_have_css("opacity", "1")


def test_focus_selection_and_collapsed_groups_persist(page: Page, address: str, program: Path) -> None:
    client = Client(address)
    client.launch(program, create_inputs(["first"]), job_id="selected")
    page.goto(f"http://{address}/#job=selected")
    expect_job_row(page, "selected", "completed", "1 of 1", ["1 completed"])
    page.locator("summary").click()
    row = find_job_row(page, "selected")
    row.get_by_role("link").first.focus()
    page.keyboard.press("Tab")
    row.locator("td").last.evaluate("cell => getSelection().selectAllChildren(cell)")

    client.launch(program, create_inputs(["second"]), job_id="selected")
    client.launch(program, create_inputs(["first"]), job_id="inserted")
    expect_job_row(page, "inserted", "completed", "1 of 1", ["1 completed"])
    expect(page.locator("details:not([open]) summary")).to_have_text("2 completed")
    expect(row.get_by_role("link", name="2 completed")).to_be_focused()
    assert page.evaluate("getSelection().toString()") == row.locator("td").last.inner_text()


def create_overview(node_count: int, shard_count: int, sample_index: int) -> dict[str, Any]:
    """The last node and the last shard are down, and the order of the partitions rotates with `sample_index`."""
    names = ["stop_count", "result_count", "revived_count", "fenced_count", "ghost_bytes"]
    nodes = [
        {
            "id": node_id,
            "address": f"meshvm-{node_id}.meshvm.reconciliation-production.svc.cluster.example:7400",
            "problem": "timeout" if node_id == node_count else None,
            "metrics": None if node_id == node_count else dict.fromkeys(names, 1000 * node_id * sample_index),
        }
        for node_id in range(1, node_count + 1)
    ]
    shards = [
        {"leader": index % node_count + 1, "epoch": 7, "stop_count": index * sample_index, "outbox_length": 1}
        for index in range(shard_count - 1)
    ]
    partitions = [
        {"partition": str((index + sample_index) % 10) * 80, "shard": 1, "stops_per_second": 1234567, "share": 0.1}
        for index in range(10)
    ]
    return {"nodes": nodes, "shards": [*shards, None], "hot_partitions": partitions, "feeds": []}


@pytest.mark.parametrize(("node_count", "shard_count"), [(32, 128), (400, 1600)])
def test_large_cluster_fits_1280_px(page: Page, address: str, program: Path, node_count: int, shard_count: int) -> None:
    job_id, program_id = f"{node_count}{'j' * 120}", "<" + "p" * 200
    Client(address).launch(program, create_inputs([program_id]), job_id=job_id)
    overviews = (create_overview(node_count, shard_count, index) for index in itertools.count(1))
    page.route("**/v1/overview", lambda route: route.fulfill(json=next(overviews)))
    page.goto(f"http://{address}/#job={job_id}&program={program_id}")
    expect(page.locator("#shards li")).to_have_count(shard_count)
    expect(page.locator("#leaderless-shards")).to_have_text(f"No leader: {shard_count - 1}")
    expect(page.locator("#shard-details")).to_contain_text(f"Shard {shard_count - 2}: ")
    for selector, text in [("#jobs", job_id), ("#job-results", program_id), ("#trace", program_id)]:
        expect(page.locator(selector)).to_contain_text(text)
    assert page.evaluate(LIST_CLIPPED_ELEMENTS) == []

    page.locator("#shards li").nth(20).click()
    id_cells = page.locator("#nodes td:first-child")
    expect(id_cells).to_have_text([str(node_id) for node_id in [node_count, *range(1, node_count)]])
    page.get_by_role("button", name="Ghosts").click()
    expect(id_cells).to_have_text([str(node_id) for node_id in range(node_count, 0, -1)])
    page.get_by_label("Address or id").fill("meshvm-17.")
    # The first row becomes the last at the next refresh.
    select_cell = "cell => (getSelection().selectAllChildren(cell), cell.textContent)"
    partition = page.locator("#partitions td").first.evaluate(select_cell)
    wait_for_responses(page, "/v1/overview", 3)
    assert page.evaluate("getSelection().toString()") == partition
    digits = [int(text[0]) for text in page.locator("#partitions td:first-child").all_text_contents()]
    assert digits == [(digits[0] + index) % 10 for index in range(10)]
    expect(id_cells).to_have_text(["17"])
    expect(page.locator("#shard-details")).to_have_text(re.compile("Shard 20: .* node 21, epoch 7"))


def test_secured_dashboard_needs_only_a_reader_token(page: Page, start_cluster: StartCluster, program: Path) -> None:
    credentials = program.parent / "credentials"
    subprocess.check_call([find_executable(), "credentials", "create", credentials])
    address = start_cluster(f"--credentials={credentials}")[0]["address"]
    admin = Client(address, credentials=credentials)
    admin.launch(program, create_inputs(["<a"]), job_id="secured")
    page.goto(f"https://{address}/#job=secured&program=<a")
    expect(page.locator("#health")).to_contain_text("token is missing")
    page.get_by_label("token").fill(admin.create_token("dashboard", role="reader"))
    page.get_by_role("button", name="Connect").click()
    expect(page.locator("#health")).to_contain_text("Healthy")
    expect_job_row(page, "secured", "failed", "1 of 1", ["1 failed"])
    expect(page.locator("pre")).to_contain_text(["raise ValueError(partition)"] * 2)
    expect(page.locator("#trace-summary")).to_contain_text("ValueError: <a")
    expect(page.locator("#token-form")).to_be_hidden()


def test_trace_and_tracebacks_follow_a_retry_and_a_deletion(page: Page, address: str, program: Path) -> None:
    job = Client(address).launch(program, create_inputs(["missing", "<a"]), job_id="repaired")
    page.goto(f"http://{address}/#job=repaired&program=missing")
    expect(page.locator("#trace-summary")).to_contain_text("failed")
    expect_job_row(page, "repaired", "failed", "2 of 2", ["2 failed"])
    program.write_text(SOURCE.replace("{}[partition]", "0").replace("ValueError(partition)", "ValueError('again')"))
    list(job.retry(program, repeat_writes=True))
    expect(page.locator("#trace-summary")).to_contain_text("completed")
    expect(page.locator("#job-results pre")).to_have_text([re.compile(r"raise ValueError\('again'\)")])
    job.delete()
    expect(page.locator("#job-note")).to_contain_text("deleted")
    expect(page.locator("#job-results *, #trace *")).to_have_count(0)
    expect(page.get_by_role("button", name="Download results")).to_be_hidden()


def test_rates_do_not_depend_on_the_delay_of_a_response(page: Page, address: str) -> None:
    def count_100_per_second(route: Route) -> None:
        overview = route.fetch().json()
        for node in filter(lambda node: node["metrics"], overview["nodes"]):
            # The samples are ten times as far apart as the responses.
            time_ms = 10 * node["metrics"]["sampled_at_ms"]
            node["metrics"].update(sampled_at_ms=time_ms, stop_count=time_ms // 10, result_count=time_ms // 10)
        route.fulfill(json=overview)

    page.route("**/v1/overview", count_100_per_second)
    page.goto(f"http://{address}/")
    expect(page.locator("#totals")).to_contain_text("Programs per second300Stops per second300")
    expect(page.locator("#chart-scale")).to_have_text(re.compile("peak 300$"))
    page.unroute_all(behavior="wait")


def test_slow_job_list_does_not_hide_a_later_stall(page: Page, address: str) -> None:
    routes: list[Route] = []
    page.route("**/v1/jobs?limit=50", lambda route: routes.append(route))
    page.clock.install(time=0)
    page.clock.pause_at(3600)
    page.goto(f"http://{address}/")
    wait_until(lambda: page.title() and routes)
    page.clock.run_for(15_000)
    expect(page.locator("#jobs-note")).to_contain_text("Not updated")
    routes[0].fulfill(json={"jobs": []})
    expect(page.locator("#jobs-note")).not_to_contain_text("Not updated")
    page.clock.run_for(6000)
    expect(page.locator("#jobs-note")).to_contain_text("Not updated")


def test_dead_serving_node_gives_the_time_of_the_last_update(page: Page, start_cluster: StartCluster) -> None:
    node = start_cluster()[0]
    page.goto(f"http://{node['address']}/")
    expect(page.locator("#health")).to_contain_text("Healthy")
    os.kill(node["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_have_text(
        re.compile(r"Not updated: the node at .* is unreachable .last update at \d\d:\d\d:\d\d")
    )


def test_shared_trace_stays_in_view_while_the_panels_above_it_load(page: Page, address: str, program: Path) -> None:
    list(
        Client(address).launch(program, create_inputs([*range(30), "<a", "missing"]), job_id="shared").stream_results()
    )
    routes: list[Route] = []
    page.route("**/result-groups", lambda route: routes.append(route))
    page.goto(f"http://{address}/#job=shared&program=missing")
    expect(page.locator("#trace")).to_contain_text("missing")
    wait_until(lambda: page.title() and routes)
    routes[0].continue_()
    expect(page.locator("details")).to_have_count(3)
    expect(page.locator("#trace")).to_be_in_viewport()


@pytest.mark.parametrize(("job_id", "program_id"), [(".", "a"), ("..", "a"), ("blank", " "), ("empty", "")])
def test_unusual_ids_can_be_opened(page: Page, address: str, program: Path, job_id: str, program_id: str) -> None:
    Client(address).launch(program, [{"id": program_id, "input": "plain"}], job_id=job_id)
    page.goto(f"http://{address}/")
    find_job_row(page, job_id).get_by_role("link").first.click()
    page.locator("#job-results a").click()
    expect(page.locator("#trace td:nth-child(2)")).to_have_text(["(launch)", "plain"])


def test_outdated_groups_are_marked_and_the_end_of_the_job_refreshes_them(
    page: Page, address: str, program: Path
) -> None:
    client = Client(address)
    job = client.launch(program, create_inputs(["plain", "endless"]), job_id="regrouped", **UNLIMITED_BUDGETS)
    wait_until(lambda: job.get_status()["finished_count"] == 1)
    routes: list[Route] = []
    page.route("**/result-groups", lambda route: routes.append(route), times=1)
    page.clock.install()
    page.goto(f"http://{address}/#job=regrouped")
    wait_until(lambda: page.title() and routes)
    # The next grouping is due after ten times this delay, which exceeds TIMEOUT_MS.
    page.clock.fast_forward(30_000)
    routes[0].continue_()
    expect(page.locator("summary")).to_have_text(["1 completed"])
    expect(page.locator("#job-running tbody tr")).to_have_text([re.compile("^endless.*the stop is executing")])
    client.launch(program, create_inputs(["later"]), job_id="regrouped", **UNLIMITED_BUDGETS)
    expect(page.locator("#results-note")).to_contain_text("lack later results")
    job.cancel()
    expect(page.locator("summary")).to_contain_text(["1 cancelled", "2 completed"])
    expect(page.locator("#results-note")).to_be_hidden()
    expect(page.locator("#job-running *")).to_have_count(0)


def test_interrupted_retry_keeps_old_source_lines_and_has_a_download(page: Page, address: str, program: Path) -> None:
    job = Client(address).launch(program, create_inputs(f"<{index}" for index in range(90)), job_id="half-retried")
    list(job.stream_results())
    program.write_text(SOURCE.replace("ValueError(partition)", "ValueError('again')"))
    command = [find_executable(), "job", "retry", "half-retried", str(program), f"--address={address}"]
    with subprocess.Popen([*command, "--repeat-writes", "--rate=1"], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: (status := job.get_status())["retries"] and status["finished_count"] in range(1, 45))
        finally:
            process.kill()
    page.goto(f"http://{address}/#job=half-retried&program=<89")
    expect(page.locator("#job-results pre")).to_contain_text(["raise ValueError(partition)", "ValueError('again')"])
    expect(page.locator("#trace-error")).to_contain_text("line 12, in main raise ValueError(partition)")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download results").click()
    assert len(download.value.path().read_text().splitlines()) == 90
    expect(page.locator("#download-note")).to_contain_text("interrupted")
    job.delete()


def test_undo_with_conflicts_and_attempts_are_shown(page: Page, address: str, program: Path) -> None:
    program.write_text(LOCK_SOURCE.replace('get("key")', "role"))
    for name in ["early", "late"]:
        list(Client(address).run(program, create_inputs([name]), job_id=name))
    subprocess.run([find_executable(), "job", "undo", "early", "--yes", f"--address={address}"], check=False)
    page.goto(f"http://{address}/#job=early&program=early")
    expect(page.locator("#job-status")).to_contain_text("undo_conflictUndo0 records reverted, 1 conflict")
    expect_job_row(page, "early", "undo_conflict", "1 of 1", ["1 completed"])
    expect(page.locator("#trace-summary")).to_contain_text("completed in attempt 1")


def test_overview_that_waits_for_another_node_does_not_dim_the_page(page: Page, address: str) -> None:
    routes: list[Route] = []
    page.clock.install(time=0)
    page.clock.pause_at(3600)
    page.goto(f"http://{address}/")
    expect(page.locator("#health")).to_contain_text("Healthy")
    page.route("**/v1/overview", lambda route: routes.append(route))
    with page.expect_request_finished(lambda request: request.url.endswith("/healthz")):
        page.clock.run_for(1600)
    # This request ends after the page has handled the probe.
    page.evaluate("fetch('/dashboard.css').then((response) => response.text())")
    page.clock.run_for(2000)
    assert "Healthy" in page.locator("#health").inner_text()
    page.clock.run_for(1000)
    expect(page.locator("#health")).to_contain_text("Not updated")
    routes[0].continue_()


def test_trace_shows_the_tree_of_children(page: Page, address: str, tmp_path: Path) -> None:
    source = "from meshvm import map_parallel\ndef main(depth):\n    return map_parallel(main, [depth - 1] * depth)"
    (tmp_path / "tree.py").write_text(source)
    list(Client(address).run(tmp_path / "tree.py", input=2, job_id="tree"))
    page.goto(f"http://{address}/")
    page.get_by_label("Job").fill("tree")
    page.get_by_label("Program").fill("0")
    page.get_by_role("button", name="Show").click()
    page.get_by_role("link", name="0/0.1/0.0").click()
    expect(page.get_by_label("Program")).to_have_value("0/0.1/0.0")
    expect(page.locator("#trace-summary")).to_contain_text("completed")
    assert page.evaluate(LIST_CLIPPED_ELEMENTS) == []


def test_job_shows_its_combined_value_or_the_error(page: Page, address: str, tmp_path: Path) -> None:
    inputs = [{"id": str(number), "input": 2**53 + number} for number in range(2)]
    for job_id, expression, expected in [("sum", "left + right", str(2**54 + 1)), ("error", "1 // 0", "ZeroDivision")]:
        (tmp_path / "sum.py").write_text(
            f"def main(number): return number\ndef combine(left, right): return {expression}"
        )
        list(Client(address).run(tmp_path / "sum.py", inputs, job_id=f"combined-{job_id}", combine=True))
        page.goto(f"http://{address}/#job=combined-{job_id}")
        expect(page.locator("#job-combined")).to_contain_text(expected)


@mark_open_bug("the value is truncated without a notice")
def test_long_combined_value_is_complete_or_names_its_command(page: Page, address: str, tmp_path: Path) -> None:
    path = tmp_path / "top.py"
    path.write_text("def main(_): return ['x' * 120] * 99 + ['last entry']\ndef combine(left, right): return left")
    list(Client(address).run(path, input=0, job_id="long-value", combine=True))
    page.goto(f"http://{address}/#job=long-value")
    expect(page.locator("#job-combined")).to_contain_text("Combined value")
    text = page.locator("#job-combined").inner_text()
    assert "last entry" in text or "job results" in text, "the value is truncated without a notice"


@mark_open_bug("white space is collapsed")
def test_ids_that_differ_in_white_space_are_rendered_differently(page: Page, address: str, program: Path) -> None:
    ids = ["missing a", "missing  a"]
    list(Client(address).run(program, create_inputs(ids), job_id="white-space"))
    page.goto(f"http://{address}/")
    find_job_row(page, "white-space").get_by_role("link", name="2 failed").click()
    links = page.locator("details[open] a")
    expect(links).to_have_count(2)
    assert set(links.all_inner_texts()) == set(ids), "white space is collapsed"


@mark_open_bug("the error of combine is missing")
def test_error_of_combine_is_shown_beside_a_failed_program(page: Page, address: str, tmp_path: Path) -> None:
    path = tmp_path / "sum.py"
    path.write_text("def main(number): return 1 // number\ndef combine(left, right): raise OverflowError('total')")
    # With more programs than shards, some shard calls `combine`.
    inputs = [{"id": str(number), "input": number} for number in range(40)]
    results = list(Client(address).run(path, inputs, job_id="two-failures", combine=True))
    assert "OverflowError" in repr(results), results
    page.goto(f"http://{address}/#job=two-failures")
    # The page renders the combined value before the groups of results.
    expect(page.locator("summary").first).to_contain_text("1 failed: ZeroDivisionError")
    assert "OverflowError" in page.locator("#job").inner_text(), "the error of combine is missing"
