# What the fixes cost a job

4c9f779 and f162e0d ran alternately, three times each, on an idle machine with 32 cores. Nothing was tuned.

```bash
python -m benchmarks.main_job --step-seconds 0.005
python -m benchmarks.reference_job DIRECTORY --gigabytes 10 --store slow --launches 24:25 32:45
```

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
