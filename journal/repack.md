# Coded fills and repacks

**Conclusion.** A repack is a restripe to the same striping. Garbage starts one after a sweep, also while the file is open, and a
periodic scan starts one for old files. In the test with 40 rounds of partial overwrites and killed clients, which write 53 times
the packed size, the open file peaks at 6.8 times that size. Sealed and repacked, it stores exactly 1.25 times its data at 4+1.

Automatic repacks have since become [recodes](recode.md).

**Problem.** A sweep cannot free a codeword of which one byte is live, and small records stay inline.

## Decisions

The alternatives were compared by reasoning, unless stated.

| Question | Chosen | Instead of |
|---|---|---|
| When to look for garbage | After each sweep, in the reconciler | Only at the seal, in the state machine: a file that stays open for weeks would grow without bound. |
| How to find old files | A scan of all file records, four times per repack age | An index by seal time: it would lack the files of version 1, and those whose pool has grown. |
| A fill whose generation is refused | Send only the fenced fragments again | Encode again, which was built first: frequent generations starved a slow fill (seed 10282). |
| A fill without usable shards | Wait 15 s, then store inline | Inline at once: shards are created after the swap, so the first chunks would race with that. |
| Stripe units too small for a codeword | They stay inline | One codeword across several units: that needs several mutations per codeword. |

## Wrong guesses

- **Killed clients only delay a repack.** The open file grew to 26 times its packed size. A client that dies right after its open
  had a layout lock of generation zero, so with one such death every 20 s the frozen objects were never freed, and no second repack
  began. The leader now gives that lock the generation that it has granted.
- **7 s of waiting outlast a short outage.** A writer avoids a failed target for up to 8 s, so after an outage of 2 s the whole
  test file was stored inline.
- **A fill always outruns the sweeps.** In seed 2468 (1 of 1,500), a sweep every 0.58 s restarted one fill piece of 565 KB about
  4,500 times. The sweep interval now doubles, up to 16 times, while the fill makes no progress. The general fix is not built: a fill
  that keeps its stored fragments across a `NotReady`.

## Known costs

- Overwritten codewords that are not freed yet count as garbage. A small file that is overwritten several times within the delay of
  a free can so be repacked needlessly, at most once per sweep.
- A repack can complete a dead client's append, like any restripe. No request has recalled the read leases before it, so it does.
