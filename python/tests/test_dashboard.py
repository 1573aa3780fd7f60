"""The dashboard in headless Chromium, which must be on PATH."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import StartCluster, find_executable
from playwright.sync_api import Page, expect, sync_playwright

from meshvm import Client

MARKUP = "<img src=x onerror=alert(1)>&/#?"
SOURCE = """
from meshvm import hop, put

def main(partition):
    hop(partition)
    while partition == "endless":
        pass
    put("key", 1)
    if "<" in partition:
        raise ValueError(partition)
"""
TIMEOUT_MS = 120_000


@pytest.fixture
def page() -> Iterator[Page]:
    executable = shutil.which("chromium") or shutil.which("google-chrome")
    if executable is None:
        pytest.skip("neither chromium nor google-chrome is on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=executable) as browser:
        # A secured test cluster has its own certificate authority.
        page = browser.new_page(ignore_https_errors=True)
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(str(error)))
        yield page
        assert errors == []


def test_dashboard_follows_jobs_traces_and_nodes(page: Page, start_cluster: StartCluster, tmp_path: Path) -> None:
    nodes = start_cluster()
    client, origin, program = Client(nodes[0]["address"]), f"http://{nodes[0]['address']}/", tmp_path / "program.py"
    program.write_text(SOURCE)
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(origin)
    expect(page.locator("#health")).to_contain_text("Healthy: 3 of 3 nodes")
    expect(page.locator("#shards li")).to_have_count(13)
    expect(page.locator("#totals")).to_contain_text("Ghost bytes0 B")

    inputs = [{"id": partition, "input": partition} for partition in ("plain", "endless", MARKUP)]
    job = client.launch(program, inputs, job_id=MARKUP, gas=10**15)
    expect(page.locator("#jobs td")).to_have_text([MARKUP, "running", "", "2 / 3", "1", "0"])
    page.get_by_role("link", name=MARKUP).click()
    expect(page.get_by_label("Job")).to_have_value(MARKUP)
    for program_id, summary in [
        ("missing", 'has no program "missing"'),
        ("endless", "the stop is executing"),
        (MARKUP, f"ValueError: {MARKUP}"),
    ]:
        page.get_by_label("Program").fill(program_id)
        page.get_by_role("button", name="Show").click()
        expect(page.locator("#trace-summary")).to_contain_text(summary)
    expect(page.locator("#trace td:nth-child(2)")).to_have_text(["(launch)", MARKUP])
    expect(page.locator("img")).to_have_count(0)
    job.cancel()
    expect(page.locator("#jobs")).to_contain_text("cancelled3 / 3")

    for node, state in [(nodes[2], "Degraded: 2 of 3"), (nodes[1], "Stalled: 1 of 3"), (nodes[0], "Not updated")]:
        os.kill(node["pid"], signal.SIGKILL)
        expect(page.locator("#health")).to_contain_text(state)
    expect(page.locator("#nodes .bad")).to_have_text(["unreachable"] * 2)
    assert all(url.startswith(origin) for url in urls)


def test_secured_dashboard_asks_for_the_token(page: Page, start_cluster: StartCluster, tmp_path: Path) -> None:
    subprocess.check_call([find_executable(), "credentials", "create", tmp_path / "credentials"])
    page.goto(f"https://{start_cluster(f'--credentials={tmp_path}/credentials')[0]['address']}/")
    expect(page.locator("#health")).to_contain_text("token is missing")
    page.get_by_label("token").fill((tmp_path / "credentials" / "token").read_text().strip())
    page.get_by_role("button", name="Connect").click()
    expect(page.locator("#health")).to_contain_text("Healthy")
    expect(page.locator("#token-form")).to_be_hidden()
