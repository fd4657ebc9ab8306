from skytile.trickle import Trickle


def seconds_until_a_move(trickle):
    trickle.is_inside_an_exposure = True
    for second in range(1, 1000):
        try:
            trickle.waited(1)
        except EOFError:
            trickle.moved()
            return second
    return None


def wait(trickle, seconds, *, inside):
    trickle.is_inside_an_exposure = inside
    trickle.waited(seconds)


def test_a_stream_that_is_slow_everywhere_moves_ever_less_often():
    trickle = Trickle(15)
    assert [seconds_until_a_move(trickle) for _ in range(4)] == [16, 11, 21, 41]


def test_a_node_is_on_trial_after_a_cut_until_the_stream_has_caught_up_there():
    trickle = Trickle(15)
    trickle.moved()
    wait(trickle, 30, inside=False)
    assert seconds_until_a_move(trickle) == 6

    wait(trickle, 1, inside=True)
    wait(trickle, 2, inside=False)
    assert seconds_until_a_move(trickle) == 16
