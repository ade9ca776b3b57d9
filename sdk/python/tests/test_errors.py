import pickle
from unittest import TestCase

from tidewater import NeverError, NotSentError, UnknownOutcomeError
from tidewater._never import NeverProof


class ErrorTest(TestCase):
    def test_errors_can_cross_to_another_process(self) -> None:
        for error in NotSentError("busy", "later"), UnknownOutcomeError("closed", "ask", [b"id"]), NeverError(NeverProof(b"id", []), "busy"):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))
