# Ledger history and its queries

## Cumulative entries, differences on read

Per-minute differences cannot be merged: a handover, a restart and a repeated upload would each add to them. Each minute
therefore stores the cumulative records, and a query subtracts.

Plain subtraction gives negative counts, because `in_flight` falls and a late acknowledgment lowers `dropped`. Each
minute's counters are limited to those of the following minute, working backward from the best record. A datagram then
counts in the minute that settled it. Every row satisfies the identity, and the rows add up to the connection's total. A
property test checks this on 5,000 histories of arbitrary, inconsistent records.

A time range reads only one entry past its end. A correction that arrives more than a minute late can therefore move
counts between adjacent ranges, but it never changes a connection's total.

## A month of fleet history

`ledger_history` writes the data set that docs/ledger.md describes. The worst query was the fleet's totals for one hour,
which cuts through 60,000 connections.

| Version | SQLite, s | PostgreSQL, s |
| --- | --- | --- |
| Every minute of the range, one statement per connection | 13.7 (one run under heavy load; 11.3 of CPU) | not run |
| Only the entries on both sides of each boundary | not run | not finished after 40 |
| **Also 128 connections per statement** | **1.3 to 2.2** | **6.1** |

The estimate of 0.1 ms per PostgreSQL statement was too low by a factor of three or more. Timing SQLite alone would have
hidden it.

What remains has a flat profile, at about 2.5 µs per entry for decoding and deriving. For a range that covers the whole
archive, SQLite uses the time index where a scan is about twice as fast.
