package dev.convoy.repository.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Makes the SDK repeat a read whose connection has ended early. {@code HttpURLConnection} takes the
 * end of the stream for the end of the headers, and the SDK takes the missing body for an empty
 * object or for the last page of a listing.
 */
final class ResponseValidator implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    SdkHttpResponse response = context.httpResponse();
    if (context.httpRequest().method() != SdkHttpMethod.GET || !response.isSuccessful()) {
      return context.responseBody();
    }
    byte[] body;
    try (InputStream input = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      body = input.readAllBytes();
    } catch (IOException failure) {
      throw RetryableException.create("the response is incomplete: " + failure, failure);
    }
    // A chunked body has an end marker, and a listing its closing tag.
    boolean isComplete =
        response
            .firstMatchingHeader(Header.CONTENT_LENGTH)
            .map(Integer.toString(body.length)::equals)
            .orElseGet(
                () ->
                    !(context.request() instanceof GetObjectRequest)
                        || response
                            .firstMatchingHeader(Header.TRANSFER_ENCODING)
                            .filter(Header.CHUNKED::equalsIgnoreCase)
                            .isPresent());
    if (!isComplete) {
      throw RetryableException.create("the response has ended after " + body.length + " bytes");
    }
    return Optional.of(new ByteArrayInputStream(body));
  }

  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    if (context.response() instanceof ListObjectsV2Response page
        && (page.isTruncated() == null
            || (page.isTruncated() && page.nextContinuationToken() == null))) {
      throw RetryableException.create("the listing lacks IsTruncated or NextContinuationToken");
    }
  }
}
