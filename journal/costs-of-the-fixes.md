# What the fixes cost a job

4c9f779 ran alternately with the fixed code, on idle virtual machines with 32 cores. Nothing was tuned.

```bash
python -m benchmarks.main_job --step-seconds 0.005
python -m benchmarks.reference_job DIRECTORY --gigabytes 10 --store slow --launches 24:25 32:45
```

## At 8f67615

On a quiet host, `main_job` resumes 0.07 s (8%) later and reads 6% fewer rows per core, by the medians. The ranges do not overlap.

| | 4c9f779 | 8f67615 |
|---|---|---|
| Resume, s | 0.89, 0.89, 0.89, 0.91, 0.82 | 0.96, 1.00, 0.96, 1.00, 0.96 |
| Thousand rows/s on one core | 21.0, 21.1, 21.0, 20.8, 20.7 | 19.3, 20.5, 19.7, 20.2, 19.4 |

Those runs repeated part of the following ones, whose host had other busy virtual machines. Both jobs were exact in every run.

| | 4c9f779 | 8f67615 |
|---|---|---|
| The cores' total wait for the host, in about 100 s | 35, 181, 235 s | 337, 435, 49 s |
| Reference job: lost time of the first launch, over 20 s | 4.39, 4.40, 4.80 s | 6.32, 6.20, 4.96 s |
| Reference job: lost time of the resume, over 40 s | 4.48, 4.75, 4.71 s | 5.78, 6.33, 4.28 s |
| Reference job: from the start to the join of the resume | 1.16, 1.57, 1.94 s | 5.33, 4.36, 3.43 s |
| Reference job: requests per split before the resume's first step | 1.04 | 1.08, 1.08, 1.09 |
| `main_job`: resume | 0.92, 0.88, 1.40 s | 1.60, 1.48, 1.37 s |
| `main_job`: thousand rows/s on one core | 18.6, 16.8, 12.1 | 12.4, 12.3, 12.6 |

The reference job's median resume lost 1.1 s more. Its two slow runs also had the most contention, and the quietest runs lost 4.48 and 4.28 s,
so these figures do not separate the fixes from the host. The later join and the further requests appear in every run.

## At f162e0d

| | 4c9f779 | f162e0d |
|---|---|---|
| Reference job: lost time of the first launch, over 20 s | 4.05, 4.16, 5.60 s | 5.39, 4.96, 4.61 s |
| Reference job: lost time of the resume, over 40 s | 4.42, 4.07, 4.29 s | 4.27, 4.60, 4.73 s |
| Reference job: from the start to the join of the resume | 1.27, 1.04, 1.31 s | 2.57, 3.71, 3.61 s |
| Reference job: requests per split before the resume's first step | 1.04 | 1.09 |
| `main_job`: resume | 0.87, 0.81, 0.90 s | 0.88, 0.98, 0.96 s |
| `main_job`: thousand rows/s on one core | 16.7, 16.7, 16.5 | 19.5, 15.0, 13.9 |

With 4 workers and `--details`, the further requests were about four per worker, mostly for the launch's markers in `coordinators/`.
The reads of rows did not change. The join takes longer, but mostly overlaps the first reads.

Letting a follower rely on the marker, without verifying its leader's address, cut those requests from 16 to 7 for 12 workers. It was
reverted: a coordinator with an error admits workers without a marker, so a follower raised the launch error of another job. The marker's
own request is needed too, because a worker of a copied location otherwise joins the original's run.
