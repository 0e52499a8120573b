// Tests the status page in Chromium, against a local cluster. STRIPEFS_BINARY is the program to test.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const BINARY = process.env.STRIPEFS_BINARY ?? "stripefs";
const MARKUP_NAME = '<img src=x onerror="document.title=1">\u001b[2J\u202e';
const MIGRATION_COUNT = 5000;
const runProgram = promisify(execFile);

const directory = await mkdtemp(join(tmpdir(), "stripefs-page-"));
const mountPoint = join(directory, "mnt", "0");
/** @type {import("node:child_process").ChildProcess | undefined} */
let webServer;
/** @type {import("playwright-core").Browser} */
let browser;
let pageUrl = "";

/** @param {string[]} words */
const runCommand = (...words) => runProgram(BINARY, ["--cluster", directory, ...words], { maxBuffer: 1 << 24 });

/** @param {import("node:test").TestContext} context */
async function openPage(context) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(String(error)));
  page.on("request", (request) => request.url().startsWith(pageUrl) || problems.push(request.url()));
  page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  return page;
}

before(async () => {
  await runCommand("cluster", "up", "--servers", "4", "--pool", "<b>pool</b>");
  const server = (webServer = spawn(BINARY, ["--cluster", directory, "web", "--listen", "127.0.0.1:0"]));
  pageUrl = /http:\S+/.exec(String(await once(server.stdout, "data")))?.[0] ?? "";
  const executablePath = process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
});

after(async () => {
  webServer?.kill();
  await browser?.close();
  await runCommand("cluster", "down", "--delete-data");
  await rm(directory, { recursive: true });
});

test("a migration shows its phase, progress and throughput, and names stay text", async (context) => {
  const page = await openPage(context);
  await page.goto(pageUrl);
  await page.locator("#health", { hasText: "ok" }).waitFor();
  assert.equal(await page.locator("#servers tr", { hasText: "<b>pool</b>" }).count(), 4);

  const path = join(mountPoint, MARKUP_NAME);
  const writeRate = page.locator("#write-rate", { hasText: /[MG]iB\/s/ });
  const deadline = Date.now() + 60_000;
  do {
    assert.ok(Date.now() < deadline, "the page shows no write rate");
    await writeFile(path, Buffer.alloc(64 << 20, 1));
    await sleep(500);
  } while (!(await writeRate.isVisible()));
  await runCommand("migrate", "--detach", "-W", "2", path);
  const row = page.locator("#migrations tr", { hasText: /copying[1-9]\d?%/ });
  assert.equal(await row.locator("td").nth(1).textContent(), '/<img src=x onerror="document.title=1">\\u{1b}[2J\\u{202e}');
  assert.equal(await row.locator("td").nth(2).textContent(), "manual");
  await page.locator("#copy-rate", { hasText: "MiB/s" }).waitFor();
  assert.equal(await page.locator("main img, td b").count(), 0);
  await rm(path);
  await page.locator("#migration-count", { hasText: /^0 running, 0 queued/ }).waitFor();
});

test("a phone shows a drain's progress and blocker, and then that the server can be switched off", async (context) => {
  const path = join(mountPoint, "drained");
  await writeFile(path, Buffer.alloc(32 << 20, 1));
  await runCommand("migration", "pause", "--all");
  await runCommand("server", "drain", "storage-3");
  const page = await openPage(context);
  await page.setViewportSize({ width: 360, height: 740 });
  await page.goto(pageUrl);
  await page.locator("#drains tr", { hasText: /storage-30%.* MiB to move.*waiting: .*paused/ }).waitFor();
  await page.locator("#summary", { hasText: /meta-\d: leader.*iB of new files fit/ }).waitFor();
  const panels = page.locator(".scroll");
  assert.ok(await panels.evaluateAll((panels) => panels.every((panel) => panel.scrollWidth <= panel.clientWidth)));
  await runCommand("migration", "resume", "--all");
  await page.locator("#drains tr", { hasText: "100%safe to switch off" }).waitFor();
  await runCommand("server", "drain", "--cancel", "storage-3");
  await rm(path);
});

test("every one of 5,000 migrations can be reached", async (context) => {
  const files = join(mountPoint, "files");
  await mkdir(files);
  await Promise.all(
    Array.from({ length: 50 }, async (_, first) => {
      for (let index = first; index < MIGRATION_COUNT; index += 50) await writeFile(join(files, String(index)), "");
    }),
  );
  await runCommand("migration", "pause", "--all");
  await runCommand("migrate", "--detach", files);
  const page = await openPage(context);
  await page.goto(pageUrl);
  await page.locator("#migration-count", { hasText: "5,000 queued, all paused" }).waitFor();
  const paths = new Set();
  for (let number = 1; number <= 50; number++) {
    const cells = page.locator("#migrations td:nth-child(2)");
    const pagePaths = await cells.allTextContents();
    pagePaths.forEach((path) => paths.add(path));
    if (number < 50) {
      await page.locator("#next-page").click();
      await cells.getByText(pagePaths[0] ?? "", { exact: true }).waitFor({ state: "detached" });
    }
  }
  assert.equal(paths.size, MIGRATION_COUNT);
  assert.ok(await page.locator("#next-page").isDisabled());
});

test("among 400 servers, the one with a problem comes first and a filter finds any other", async (context) => {
  const page = await openPage(context);
  await page.route(/status\.json/, async (route) => {
    const status = await (await route.fetch()).json();
    const createServer = (/** @type {unknown} */ _, /** @type {number} */ id) => ({
      ...status.servers[0],
      ...{ id, name: `oss${id}`, failure_domain: `rack${id % 20}`, is_up: id !== 317, used_percent: id % 97 },
    });
    await route.fulfill({ json: { ...status, servers: Array.from({ length: 400 }, createServer) } });
  });
  await page.goto(pageUrl);
  const rows = page.locator("#servers tr");
  await rows.first().filter({ hasText: /oss317.*down/ }).waitFor();
  assert.equal(await rows.count(), 400);
  assert.ok(await page.evaluate(() => document.body.scrollHeight < 1500 && document.body.scrollWidth <= innerWidth));
  await page.locator("#server-order").selectOption("space");
  assert.match((await rows.first().textContent()) ?? "", /oss96.*96%/);
  await page.locator("#server-filter").fill("rack19");
  assert.equal(await rows.count(), 20);
  await page.unrouteAll({ behavior: "wait" });
});

test("faults show their code, and an outage marks the figures as outdated", async (context) => {
  const page = await openPage(context);
  await page.goto(pageUrl);
  await runCommand("cluster", "kill", "storage-2");
  await page.locator("#checks li", { hasText: /SERVER_DOWN.*storage-2.*Next: restart it/ }).waitFor();
  assert.match((await page.locator("#servers tr").first().textContent()) ?? "", /storage-2.*down/);

  await runCommand("cluster", "pause", "meta-0", "meta-1");
  await page.locator("#checks li", { hasText: "METADATA_UNAVAILABLE" }).waitFor();
  assert.equal(await page.title(), "stripefs: unreachable");
  assert.match((await page.locator("#update-time").textContent()) ?? "", /outdated/);
  assert.equal(await page.locator("main.stale").count(), 1);
  await runCommand("cluster", "resume", "meta-0", "meta-1");
  await page.locator("main:not(.stale)").waitFor();

  webServer?.kill();
  await page.locator("#checks li", { hasText: "STATUS_PAGE_UNREACHABLE" }).waitFor();
});
