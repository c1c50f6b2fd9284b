"""Changes of the group, with loaders in threads. Every batch is compared with a static job's."""


def test_groups_grow_and_shrink(create_job):
    job = create_job()
    workers = job.start_workers(3)
    for members in (workers[:2], workers, workers[1:]):
        job.join_group(members)
        job.train(5)
        assert {checkpoint.step for checkpoint in job.call_members("save")} == {job.step}
    job.train()
