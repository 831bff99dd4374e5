# Why two farms are slower than at 46539c7

**Problem.** `farm --sessions 4000` with `--files 10000` or `--no-repeats` [had become slower](../decisions/shards/less-work-for-a-change.md#on-32-cores-again), and the generator ran out of descriptors. **Neither is mended.** This says where the time goes.

**Method.** A trial build had three switches, each of one line: `Shard::beat` returns zero; `Pace::is_full` returns false; `Relay::poll` offers only uploads that another client waits for.
It ran in turn with 46539c7 on 32 cores, three times. The host withheld processors in the first run of 46539c7, and less in the first and third of the trial.

## No repeats: queued uploads are relayed

| `--no-repeats --seconds 6` | Thousands a second | Servers' µs | Sync p99, s | GB stored beyond the clients' uploads | Warnings |
|---|---|---|---|---|---|
| 46539c7 | 62; 82; 69 | 76; 53; 58 | 9.2; 4.6; 8.3 | 0; 0; 0 | 0; 0; 0 |
| As it is | 57; 95; 71 | 109; 51; 89 | 7.8; 1.5; 2.6 | 4.8; 0.6; 2.4 | 18; 0; 17 |
| Only urgent relays | 91; 97; 101 | 54; 51; 49 | 1.4; 1.2; 1.4 | 0.1; 0; 0.1 | 0; 0; 0 |

An upload's age counts from when the core hands it over. In the generator 250 sessions share 48 turns, so on a saturated disk most of that age is spent in a queue. A server's write has no such queue, so it overtakes,
and the server takes the pack. Each session then opens up to three more connections, which is 24,000 descriptors in all. Uploads fail for want of one, and are relayed in turn. That chain is from reading; the table shows only its ends.

A mount has 48 turns to itself, so it should meet this far less. That was not measured.

| Option | |
|---|---|
| Relay only what others wait for | Gains a third here. But a sync behind one stalled node of the store would wait for that node |
| Count the age from the upload's turn, unless another client waits | The likely cure. The core must then hear of turns, and uploads that nobody needs must not be able to hold them all. Not built |
| More turns in the generator | The queue would move to its threads, with each pack in memory twice. Not built |

## 10,000 files: more round trips, and each waits for a beat

| `--files 10000 --seconds 12` | Thousands a second | Servers' µs | Round trips for a change |
|---|---|---|---|
| 46539c7 | 311; 422; 473 | 34.3; 26.0; 24.4 | 0.030; 0.028; 0.027 |
| As it is | 379; 415; 388 | 23.2; 21.8; 22.9 | 0.043 in each |
| No beats | 397; 470; 454 | 28.5; 25.2; 25.7 | 0.043; 0.041; 0.041 |
| No pacing of uploads | 412; 407; 442 | 23.1; 22.0; 21.2 | 0.043; 0.043; 0.042 |

Only 21 of the 32 cores are busy, so workers wait. Without beats the rate is 5 to 17% higher, and the servers' time for a change 12 to 23% higher. Beats stay, since a real farm is sized by the servers' time.
Why there are more round trips is **not traced.**

A run this short never ends its first unpacking, which is 40 million files. With 2,000 files, too, the first twenty seconds are a little slower than at 46539c7 (medians of 477,000 and 501,000),
and the next forty are faster. So a longer run may compare better. None was made.

**Wrong guesses:** that the store's directory leaked descriptors, and that pacing held back clients whose bytes are all found.
